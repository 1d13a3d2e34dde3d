package tessel;

/**
 * What a {@link TTimer} can put an item in, and what {@link Tx#takeLater} can take one from.
 *
 * @param <T> the type of its items
 */
public sealed interface Target<T> permits TBag, TBoundedBag, TQueue {
  /** Adds an item when it is due and there is room, by a new timer. */
  TTimer putLater(Tx tx, T item, Due due);
}
