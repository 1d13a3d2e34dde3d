package tessel;

import java.lang.reflect.Type;
import java.util.OptionalLong;

/** Items in a strict order, first in and first out. Two transactions that both pop conflict. */
public final class TQueue<T> extends Handle implements Target<T> {
  TQueue(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** Adds an item at the back, or retries if the queue is full. */
  public void push(Tx tx, T item) {
    tx.ask(Object.class, "queue.push", this, checked(item));
  }

  @Override
  public TTimer putLater(Tx tx, T item, Due due) {
    return tx.ask(TTimer.class, "queue.put_later", this, checked(item), due.argument);
  }

  /** Removes the item at the front, or retries if there is none. */
  public T pop(Tx tx) {
    return tx.ask(content(0), "queue.pop", this);
  }

  /** As {@link #pop}, but leaves the item there. */
  public T peek(Tx tx) {
    return tx.ask(content(0), "queue.peek", this);
  }

  /** How many items it holds. This conflicts with every push and pop. */
  public long size(Tx tx) {
    return tx.ask(Long.class, "queue.len", this);
  }

  /** The most items that it can hold, if it is bounded. */
  public OptionalLong capacity() {
    long capacity = extent();
    return capacity == 0 ? OptionalLong.empty() : OptionalLong.of(capacity);
  }

  /** Pushes the result of one of this attempt's operations. */
  public void pushResult(Tx tx, Later<? extends T> result) {
    tx.ask(Object.class, "queue.push_result", this, result.number);
  }
}
