package tessel;

import java.lang.reflect.Type;

/** Items that many transactions can put and take at once. */
public final class TBag<T> extends Handle implements Target<T> {
  TBag(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** Adds an item. */
  public void put(Tx tx, T item) {
    tx.ask(Object.class, "bag.put", this, checked(item));
  }

  @Override
  public TTimer putLater(Tx tx, T item, Due due) {
    return tx.ask(TTimer.class, "bag.put_later", this, checked(item), due.argument);
  }

  /** Removes the oldest free item, or retries if there is none. */
  public T take(Tx tx) {
    return tx.ask(content(0), "bag.take", this);
  }

  /** How many items it holds. This conflicts with every put and take. */
  public long size(Tx tx) {
    return tx.ask(Long.class, "bag.len", this);
  }

  /** Puts the result of one of this attempt's operations. */
  public void putResult(Tx tx, Later<? extends T> result) {
    tx.ask(Object.class, "bag.put_result", this, result.number);
  }
}
