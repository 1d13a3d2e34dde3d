package tessel;

import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A key of a listing, with its stored form.
 *
 * <p>A key is read as leniently as a value, but is found by its stored form. So the native library
 * checks that each listed key would find its own entry.
 */
record ListedKey<K>(Encoder.Encoded stored, K key) {
  /** The entries of a listing of {@code map}, unless one of its keys would not find its entry. */
  static <K, V> List<Map.Entry<K, V>> checked(
      Tx tx, TMap<K, V> map, List<Map.Entry<ListedKey<K>, V>> listed, boolean isWhole) {
    List<Map.Entry<K, V>> entries = new ArrayList<>(listed.size());
    listed.forEach(it -> entries.add(new SimpleImmutableEntry<>(it.getKey().key, it.getValue())));
    if (!listed.isEmpty() && map.content(0) != Object.class) {
      List<?> stored = listed.stream().map(it -> it.getKey().stored).toList();
      tx.ask(Object.class, "map.check_listed", map, stored, TMap.keysOf(entries), isWhole);
    }
    return entries;
  }
}
