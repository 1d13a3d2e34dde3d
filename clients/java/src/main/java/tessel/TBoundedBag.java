package tessel;

import java.lang.reflect.Type;

/** A {@link TBag} that makes producers wait while it is full. */
public final class TBoundedBag<T> extends Handle implements Target<T> {
  TBoundedBag(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** Adds an item, or retries if the bag is full. */
  public void put(Tx tx, T item) {
    tx.ask(Object.class, "bounded-bag.put", this, checked(item));
  }

  @Override
  public TTimer putLater(Tx tx, T item, Due due) {
    return tx.ask(TTimer.class, "bounded-bag.put_later", this, checked(item), due.argument);
  }

  /** Removes the oldest free item, or retries if there is none. */
  public T take(Tx tx) {
    return tx.ask(content(0), "bounded-bag.take", this);
  }

  /** How many items it holds. This conflicts with every put and take. */
  public long size(Tx tx) {
    return tx.ask(Long.class, "bounded-bag.len", this);
  }

  /** The most items that it can hold. */
  public long capacity() {
    return extent();
  }

  /** Puts the result of one of this attempt's operations. */
  public void putResult(Tx tx, Later<? extends T> result) {
    tx.ask(Object.class, "bounded-bag.put_result", this, result.number);
  }
}
