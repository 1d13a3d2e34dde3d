package tessel;

import java.lang.reflect.Type;

/** Millions of variables or counters under one reference. Its elements conflict separately. */
public final class TArray<E extends Handle> extends Handle {
  TArray(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** How many elements it has, which never changes. */
  public long length() {
    return extent();
  }

  /** A handle on one element. This sends no message. */
  public E at(long index) {
    return Native.askProcess(content(0), "element", this, index);
  }
}
