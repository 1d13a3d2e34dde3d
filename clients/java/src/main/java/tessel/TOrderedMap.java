package tessel;

import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A map that can be read in the order of its keys, or of an index on its records' fields. It may
 * have counter fields.
 *
 * <p>A key is a string, bytes, a number, a date, a time or a list of those. Reading a {@link Range}
 * conflicts with a key that is added to it, and a transaction can retry until one is.
 */
public final class TOrderedMap<K, V> extends TRecordMap<K, V> {
  TOrderedMap(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** The entries in a range, in its order. */
  public List<Map.Entry<K, V>> range(Tx tx, Range range) {
    return read(tx, "map.range", range);
  }

  /** The entry at which a range begins, unless it is empty. */
  public Optional<Map.Entry<K, V>> first(Tx tx, Range range) {
    return read(tx, "map.first", range).stream().findFirst();
  }

  /** The entry at which a range ends, unless it is empty. */
  public Optional<Map.Entry<K, V>> last(Tx tx, Range range) {
    return read(tx, "map.last", range).stream().findFirst();
  }

  /** Some of a range's entries, and where they end. The bookmark is null after the last page. */
  public record RangePage<K, V>(List<Map.Entry<K, V>> entries, byte[] bookmark) {}

  /**
   * The entries in a range up to its limit, or else a thousand. Go on by {@link Range#resume}. Each
   * page may be read in a transaction of its own, or all in one snapshot.
   */
  public RangePage<K, V> rangePage(Tx tx, Range range) {
    Type pair = TypeOf.generic(Map.Entry.class, entryList(), Object.class);
    Map.Entry<List<Map.Entry<ListedKey<K>, V>>, Object> page =
        tx.ask(pair, "map.range_page", this, range.options());
    return new RangePage<>(
        ListedKey.checked(tx, this, page.getKey(), false), (byte[]) page.getValue());
  }

  /**
   * For ranges that give only these fields of each record, as a {@code type}. Such a range does not
   * conflict with changes to any other counter field. A field that a record lacks is left out.
   */
  public <T> Only<K, T> only(Class<T> type, String... fields) {
    TOrderedMap<K, T> map = retyped(TypeOf.generic(TOrderedMap.class, content(0), type));
    return new Only<>(map, Arrays.asList(List.of(fields), Schema.namesIn(Decoder.raw(content(1)))));
  }

  private List<Map.Entry<K, V>> read(Tx tx, String verb, Range range) {
    return ListedKey.checked(tx, this, tx.ask(entryList(), verb, this, range.options()), false);
  }
}
