package tessel;

import java.lang.reflect.Type;
import java.util.function.UnaryOperator;

/** A variable that holds any value of up to 1 MiB. A write conflicts with a read. */
public final class TVar<T> extends Handle {
  TVar(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** A copy of its value: to change the variable, write it. */
  public T read(Tx tx) {
    return tx.ask(content(0), "var.read", this);
  }

  /** Sets it, if the transaction commits. */
  public void write(Tx tx, T value) {
    if (UnknownFields.mayHaveLost(value)) {
      UnknownFields.readTarget(tx, "var.read", this, value);
    }
    tx.ask(Object.class, "var.write", this, checked(value));
  }

  /** Writes what {@code change} makes of its value. */
  public void modify(Tx tx, UnaryOperator<T> change) {
    write(tx, change.apply(read(tx)));
  }
}
