package tessel;

import java.lang.reflect.Type;

/**
 * A stream of items in a strict order, of which each reader gets every one. Those who use the same
 * handle are one reader, and share its items.
 */
public final class TChan<T> extends Handle {
  TChan(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** Adds an item for every reader. */
  public void write(Tx tx, T item) {
    tx.ask(Object.class, "chan.write", this, checked(item));
  }

  /** This reader's next item, or retries if it has read them all. */
  public T read(Tx tx) {
    return tx.ask(content(0), "chan.read", this);
  }

  /** As {@link #read}, but leaves the item to be read again. */
  public T peek(Tx tx) {
    return tx.ask(content(0), "chan.peek", this);
  }

  /** Whether this reader has nothing to read. */
  public boolean isEmpty(Tx tx) {
    return tx.ask(Boolean.class, "chan.is_empty", this);
  }

  /** A new reader, which gets what is written from now on. */
  public TChan<T> dup(Tx tx) {
    return tx.ask(type(), "chan.dup", this);
  }

  /** As {@link #dup}, but the new reader also gets what this one has yet to read. */
  public TChan<T> fork(Tx tx) {
    return tx.ask(type(), "chan.fork", this);
  }
}
