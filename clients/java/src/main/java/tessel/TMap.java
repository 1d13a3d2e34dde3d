package tessel;

import java.lang.reflect.Type;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Millions of entries. Transactions conflict, and wake each other, only over the same key. */
public sealed class TMap<K, V> extends Handle permits TRecordMap {
  TMap(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** The value for {@code key}. It is empty if there is none, or if that is null. */
  public Optional<V> get(Tx tx, K key) {
    return optional(tx, "map.get", this, new Encoder.Key(key));
  }

  /** The value for {@code key}, or retries if there is none. */
  public V waitFor(Tx tx, K key) {
    return tx.ask(content(1), "map.wait_for", this, new Encoder.Key(key));
  }

  /** Sets the value for {@code key}, and returns the value that it replaces. */
  public Optional<V> insert(Tx tx, K key, V value) {
    return optional(tx, "map.insert", this, checkedKey(key), checked(value, 1));
  }

  /** As {@link #get}, for each of {@code keys}, in one round trip. */
  public List<Optional<V>> getMany(Tx tx, List<? extends K> keys) {
    List<Encoder.Key> all = Encoder.keys(keys);
    List<Map.Entry<Integer, V>> found = tx.ask(foundList(content(1)), "map.get_many", this, all);
    List<Optional<V>> values = new ArrayList<>(Collections.nCopies(all.size(), Optional.empty()));
    found.forEach(it -> values.set(it.getKey(), Optional.ofNullable(it.getValue())));
    return values;
  }

  /**
   * Inserts these in order, in one round trip, and returns how many of their keys are new. For more
   * than fit in a transaction, use {@link Tessel#load}.
   */
  public int insertMany(Tx tx, Collection<? extends Map.Entry<K, V>> entries) {
    // This goes through the entries once, since another thread may change a concurrent collection.
    List<Object> keys = new ArrayList<>();
    List<Object> values = new ArrayList<>();
    entries.forEach(
        entry -> {
          keys.add(checkedKey(entry.getKey()));
          values.add(checked(entry.getValue(), 1));
        });
    List<?> replaced = tx.ask(foundList(content(1)), "map.insert_many", this, keys, values);
    return keys.size() - replaced.size();
  }

  Encoder.Key checkedKey(Object key) {
    return new Encoder.Key(new Encoder.Declared(key, content(0)));
  }

  /** As {@link #insertMany}, for a load, which may replace values of another type. */
  Object insertAll(Tx tx, List<?> keys, List<?> values) {
    Type old = TypeOf.generic(Decoder.IfItFits.class, content(1));
    return tx.ask(foundList(old), "map.insert_many", this, keys, values);
  }

  /** Removes {@code key}, and returns the value that it had. */
  public Optional<V> remove(Tx tx, K key) {
    return optional(tx, "map.remove", this, new Encoder.Key(key));
  }

  /**
   * Has the map's host remove {@code key} once it is due. Returns whether there is such a key. To
   * insert the key again ends its expiry.
   */
  public boolean expire(Tx tx, K key, Due due) {
    return tx.ask(Boolean.class, "map.expire", this, new Encoder.Key(key), due.argument);
  }

  /** When {@code key} is due to be removed, if it is there and has an expiry. */
  public Optional<Instant> expires(Tx tx, K key) {
    return Due.instant(tx.ask(List.class, "map.expires", this, new Encoder.Key(key)));
  }

  /** How many entries it has. This conflicts with the adding and removing of any key. */
  public long size(Tx tx) {
    return tx.ask(Long.class, "map.len", this);
  }

  /** Every entry, in no order. One transaction can read about 200,000. */
  public List<Map.Entry<K, V>> entries(Tx tx) {
    return ListedKey.checked(tx, this, tx.ask(entryList(), "map.entries", this), true);
  }

  /** Whether it has {@code key}. */
  public boolean containsKey(Tx tx, K key) {
    return !tx.<List<?>>ask(List.class, "map.get", this, new Encoder.Key(key)).isEmpty();
  }

  /** Some entries, and where the next page starts. That is null after the last page. */
  public record Page<K, V>(List<Map.Entry<K, V>> entries, BigInteger next) {}

  /**
   * Up to about a thousand entries. Start from null. Each page may be read in a transaction of its
   * own. A page of a spread map may be empty though it is not the last.
   */
  public Page<K, V> page(Tx tx, BigInteger from) {
    Type pair = TypeOf.generic(Map.Entry.class, entryList(), BigInteger.class);
    Map.Entry<List<Map.Entry<ListedKey<K>, V>>, BigInteger> page =
        tx.ask(pair, "map.page", this, from);
    return new Page<>(ListedKey.checked(tx, this, page.getKey(), false), page.getValue());
  }

  private Optional<V> optional(Tx tx, String verb, Object... arguments) {
    List<V> found = tx.ask(TypeOf.generic(List.class, content(1)), verb, arguments);
    return Optional.ofNullable(found.isEmpty() ? null : found.getFirst());
  }

  /** The type of a reply that has some values, each with the position of its key. */
  private static Type foundList(Type value) {
    return TypeOf.generic(List.class, TypeOf.generic(Map.Entry.class, Integer.class, value));
  }

  Type entryList() {
    return TypeOf.generic(List.class, listedEntry());
  }

  Type listedEntry() {
    return TypeOf.generic(Map.Entry.class, TypeOf.generic(ListedKey.class, content(0)), content(1));
  }
}
