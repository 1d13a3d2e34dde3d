package tessel;

import java.lang.reflect.Type;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;

/** One pass through a collection in a snapshot, a page at a time. */
final class Scan<T> implements Iterator<T> {
  private final Tx snapshot;
  private final Handle collection;
  private final Type page;
  private final boolean isIndexed;
  private Iterator<?> items = Collections.emptyIterator();
  private long index;
  private long step;
  private Object position;

  private Scan(Tx snapshot, Handle collection, Type item, boolean isIndexed) {
    this.snapshot = snapshot;
    this.collection = collection;
    this.page = TypeOf.generic(Map.Entry.class, TypeOf.generic(List.class, item), List.class);
    this.isIndexed = isIndexed;
  }

  static <T> Iterable<T> ofItems(Tx snapshot, Handle collection, Type item) {
    return () -> new Scan<>(snapshot, collection, item, false);
  }

  /** {@code array} holds counters, or variables of some type. */
  static <T> Iterable<Map.Entry<Long, T>> ofElements(Tx snapshot, Handle array) {
    Type element = array.content(0);
    Type content = Decoder.raw(element) == TVar.class ? Decoder.argument(element, 0) : Object.class;
    return () -> new Scan<>(snapshot, array, content, true);
  }

  static <K, V> Iterable<Map.Entry<K, V>> ofEntries(Tx snapshot, TMap<K, V> map) {
    return () -> new Scan<>(snapshot, map, map.listedEntry(), false);
  }

  @SuppressWarnings("unchecked")
  private <K, V> List<?> checked(TMap<K, V> map, List<?> listed) {
    return ListedKey.checked(snapshot, map, (List<Map.Entry<ListedKey<K>, V>>) listed, false);
  }

  @Override
  public boolean hasNext() {
    while (!items.hasNext()) {
      Map.Entry<List<Object>, List<Object>> next = snapshot.ask(page, "scan", collection, position);
      if (next == null) {
        return false;
      }
      List<?> listed = next.getKey();
      items = (collection instanceof TMap<?, ?> map ? checked(map, listed) : listed).iterator();
      index = (Long) next.getValue().get(0);
      step = (Long) next.getValue().get(1);
      position = next.getValue().get(2);
    }
    return true;
  }

  @Override
  @SuppressWarnings("unchecked")
  public T next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    index += step;
    Object item = items.next();
    return (T) (isIndexed ? new SimpleImmutableEntry<>(index - step, item) : item);
  }
}
