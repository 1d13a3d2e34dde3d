package tessel;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Some fields of an ordered map's records. It comes from {@link TOrderedMap#only}. */
public final class Only<K, T> {
  private final TOrderedMap<K, T> map;
  private final List<List<String>> fields;

  Only(TOrderedMap<K, T> map, List<List<String>> fields) {
    this.map = map;
    this.fields = fields;
  }

  /** See {@link TOrderedMap#range}. */
  public List<Map.Entry<K, T>> range(Tx tx, Range range) {
    return map.range(tx, range.with("only", fields));
  }

  /** See {@link TOrderedMap#first}. */
  public Optional<Map.Entry<K, T>> first(Tx tx, Range range) {
    return map.first(tx, range.with("only", fields));
  }

  /** See {@link TOrderedMap#last}. */
  public Optional<Map.Entry<K, T>> last(Tx tx, Range range) {
    return map.last(tx, range.with("only", fields));
  }

  /** See {@link TOrderedMap#rangePage}. */
  public TOrderedMap.RangePage<K, T> rangePage(Tx tx, Range range) {
    return map.rangePage(tx, range.with("only", fields));
  }
}
