package tessel;

import java.lang.reflect.Type;
import java.util.List;
import java.util.Optional;

/** One change from a {@link Feed}. A handle inside it may already have been reclaimed. */
public final class Change {
  private static final int KEY = 2;
  private static final int VALUE = 4;
  private static final int OLD = 5;

  private final List<?> parts;

  Change(List<?> parts) {
    this.parts = parts;
  }

  /** The {@link Handle#id} of the handle that is followed. */
  public String variable() {
    return (String) parts.get(0);
  }

  /** One of "create", "set", "remove", "put", "take" and "reclaim". */
  public String op() {
    return (String) parts.get(1);
  }

  /** The counter field of a record, if nothing else in that record has changed. */
  public Optional<String> field() {
    return Optional.ofNullable((String) parts.get(3));
  }

  /** A map's key, an array's index, or a number for an item of a bag or queue. Otherwise null. */
  public <K> K key(Class<K> type) {
    return checkedKey(type);
  }

  /** As {@link #key(Class)}, for a generic type. */
  public <K> K key(TypeOf<K> type) {
    return checkedKey(type.type);
  }

  /** The new value or count, or the item that was put or taken. Null if there is none. */
  public <T> T value(Class<T> type) {
    return decode(VALUE, type);
  }

  /** As {@link #value(Class)}, for a generic type. */
  public <T> T value(TypeOf<T> type) {
    return decode(VALUE, type.type);
  }

  /** What was set over or removed. Null if there was nothing. */
  public <T> T old(Class<T> type) {
    return decode(OLD, type);
  }

  /** As {@link #old(Class)}, for a generic type. */
  public <T> T old(TypeOf<T> type) {
    return decode(OLD, type.type);
  }

  private <K> K checkedKey(Type type) {
    ListedKey<K> listed = decode(KEY, TypeOf.generic(ListedKey.class, type));
    if (type != Object.class) {
      Encoder.Key key = new Encoder.Key(listed.key());
      Native.askProcess(Object.class, "check_listed", variable(), listed.stored(), key);
    }
    return listed.key();
  }

  private <T> T decode(int part, Type type) {
    return Decoder.reply((byte[]) parts.get(part), type);
  }
}
