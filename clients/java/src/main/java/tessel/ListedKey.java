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
      check(tx, map, listed.stream().map(Map.Entry::getKey).toList(), isWhole);
    }
    return entries;
  }

  /** The same error about this entry's value, with the key, which the caller cannot know. */
  TesselException blame(TesselException error) {
    String message = "%s (in the entry with the key %.200s)".formatted(error.getMessage(), key);
    TesselException named = new TesselException(error.kind(), message);
    named.initCause(error);
    return named;
  }

  /** It halves a listing whose keys do not fit in one request. */
  private static <K> void check(Tx tx, TMap<K, ?> map, List<ListedKey<K>> listed, boolean isWhole) {
    List<?> stored = listed.stream().map(ListedKey::stored).toList();
    List<?> keys = Encoder.keys(listed.stream().map(ListedKey::key).toList());
    try {
      tx.ask(Object.class, "map.check_listed", map, stored, keys, isWhole);
    } catch (TesselException e) {
      if (e.kind() != TesselException.Kind.TOO_LARGE || listed.size() == 1) {
        throw e;
      }
      check(tx, map, listed.subList(0, listed.size() / 2), false);
      check(tx, map, listed.subList(listed.size() / 2, listed.size()), false);
    }
  }
}
