package tessel;

import java.lang.reflect.Type;

/**
 * A variable for a setting, which many transactions read and few write. Each host has a copy, so a
 * read adds no host to its transaction. A write needs all those hosts.
 */
public final class TCopied<T> extends Handle {
  TCopied(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** Its value. The first attempt after a change may get the old value, and is then rerun. */
  public T read(Tx tx) {
    return tx.ask(content(0), "copied.read", this);
  }

  /** Sets every copy, if the transaction commits. */
  public void write(Tx tx, T value) {
    tx.ask(Object.class, "copied.write", this, checked(value));
  }
}
