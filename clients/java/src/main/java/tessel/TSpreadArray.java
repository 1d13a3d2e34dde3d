package tessel;

import java.lang.reflect.Type;

/** Like a {@link TArray}, but its elements are spread round-robin over several hosts. */
public final class TSpreadArray<E extends Handle> extends Handle {
  TSpreadArray(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** How many elements it has, which never changes. */
  public long length() {
    return extent();
  }

  /** A handle on one element. Only a connection's first use of the array sends a message. */
  public E at(Tx tx, long index) {
    return tx.ask(content(0), "spread-array.at", this, index);
  }
}
