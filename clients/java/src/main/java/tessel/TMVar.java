package tessel;

import java.lang.reflect.Type;

/** A box that holds one value or none: a reply slot, a mailbox, or a token to pass around. */
public final class TMVar<T> extends Handle {
  TMVar(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** Fills it, or retries if it is full. */
  public void put(Tx tx, T value) {
    tx.ask(Object.class, "mvar.put", this, checked(value));
  }

  /** Empties it and returns what it held, or retries if it is empty. */
  public T take(Tx tx) {
    return tx.ask(content(0), "mvar.take", this);
  }

  /** As {@link #take}, but leaves it full. */
  public T read(Tx tx) {
    return tx.ask(content(0), "mvar.read", this);
  }

  /** Fills it, in place of whatever it holds. */
  public void write(Tx tx, T value) {
    tx.ask(Object.class, "mvar.write", this, checked(value));
  }

  /** Whether it holds nothing. */
  public boolean isEmpty(Tx tx) {
    return tx.ask(Boolean.class, "mvar.is_empty", this);
  }
}
