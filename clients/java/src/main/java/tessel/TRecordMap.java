package tessel;

import java.lang.reflect.Type;
import java.util.Collections;
import java.util.List;

/**
 * A map of records in which some fields are counters. Those are plain integers in the record, and
 * many transactions can change one at once. Reading a whole record gives its exact counts, and so
 * conflicts with those changes.
 *
 * <p>A field is named as it is stored. A method that takes a field fails with {@code MISUSE} if
 * there is no such record or field.
 */
public sealed class TRecordMap<K, V> extends TMap<K, V> permits TOrderedMap {
  TRecordMap(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /**
   * Raises a counter field. A first attempt leaves it to the commit to find a missing record. It
   * fails with {@code OVERFLOW} if the field's type could not hold the sum.
   */
  public void add(Tx tx, K key, String field, long amount) {
    long most = Decoder.mostIn(content(1), Collections.singletonList(field));
    tx.ask(Object.class, "map.add", this, new Encoder.Key(key), field, amount, most);
  }

  /** Lowers a counter field, or retries if it is less than {@code amount}. */
  public void take(Tx tx, K key, String field, long amount) {
    tx.ask(Object.class, "map.take", this, new Encoder.Key(key), field, amount);
  }

  /** As {@link #take}, but saves a round trip as {@link TCounter#deduct} does. */
  public void deduct(Tx tx, K key, String field, long amount) {
    tx.ask(Object.class, "map.deduct", this, new Encoder.Key(key), field, amount);
  }

  /**
   * Retries unless a field holds an integer that {@code guard} allows. Like {@link #deduct}, a
   * first attempt leaves that to the commit, and so saves a round trip.
   */
  public void checkField(Tx tx, K key, String field, Guard guard) {
    Object marked = new Encoder.Key(key);
    tx.ask(Object.class, "map.check_field", this, marked, field, guard.min(), guard.max());
  }

  /** One field of a record. This does not conflict with changes to its other counter fields. */
  public <T> T field(Tx tx, K key, String field, Class<T> type) {
    return tx.ask(type, "map.field", this, new Encoder.Key(key), field);
  }

  /** The same field of several records, in one request. */
  public <T> List<T> fieldMany(Tx tx, List<K> keys, String field, Class<T> type) {
    Type list = TypeOf.generic(List.class, type);
    return tx.ask(list, "map.field_many", this, Encoder.keys(keys), field);
  }
}
