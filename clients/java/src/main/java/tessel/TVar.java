package tessel;

import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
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
    tx.ask(Object.class, "var.write", this, checked(value));
  }

  /** Writes what {@code change} makes of its value. */
  public void modify(Tx tx, UnaryOperator<T> change) {
    write(tx, change.apply(read(tx)));
  }

  /** Sets it to the result of one of this attempt's operations. */
  public void writeResult(Tx tx, Later<? extends T> result) {
    tx.ask(Object.class, "var.write_result", this, result.number);
  }

  /**
   * Adds to its integer and gives the sum, or retries if {@code guard} does not allow that.
   *
   * <p>Its host adds as it commits, so such transactions never conflict. A sum that a {@code T}
   * cannot hold fails the transaction with {@code OVERFLOW}.
   */
  public Later<T> addLater(Tx tx, long amount, Guard guard) {
    return add(tx, List.of(), content(0), amount, guard);
  }

  /**
   * As {@link #addLater}, for a field of the record that it holds. {@code path} has the field's
   * stored name, after those of any fields that lead to it. The sum must also fit the type that a
   * {@code T} declares for that field.
   */
  public <N extends Number> Later<N> addToFieldLater(
      Tx tx, List<String> path, Class<N> type, long amount, Guard guard) {
    return add(tx, new ArrayList<>(path), type, amount, guard);
  }

  private <N> Later<N> add(Tx tx, List<String> path, Type type, long amount, Guard guard) {
    long most = Math.min(Decoder.mostIn(type, List.of()), Decoder.mostIn(content(0), path));
    return tx.later(
        type, "var.add_later", this, amount, path, guard.min(), guard.max(), -most - 1, most);
  }
}
