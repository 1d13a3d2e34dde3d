package tessel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessel.TesselException.Kind.BAD_VALUE;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.AbstractMap.SimpleEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;

/** Turns Java's values into MessagePack. */
final class Encoder {
  /**
   * This limit is above the native library's exact one. It only stops a value that contains itself.
   */
  private static final int MAX_DEPTH = 300;

  /** A handle as values store it. It does not keep the variable alive. */
  record Packed(byte[] bytes) {}

  /** A map's key. It is encoded with marks on its sets, times and decimals. See docs/abi.md. */
  record Key(Object value) {}

  /** Several keys. */
  static List<Key> keys(Collection<?> keys) {
    return keys.stream().map(Key::new).toList();
  }

  /** A value as it was at one moment. Its handles keep their variables until it is stored. */
  record Encoded(byte[] bytes, List<Class<?>> records, List<Handle> handles) {
    static Encoded ofBytes(byte[] bytes) {
      return new Encoded(bytes, List.of(), List.of());
    }

    static Encoded of(Object value) {
      Encoder encoder = new Encoder(new ArrayList<>());
      encoder.value(value, 0);
      // The program may close its own handles meanwhile.
      encoder.handles.replaceAll(it -> it.as(new TypeOf<Handle>() {}));
      return new Encoded(encoder.packer.toBytes(), encoder.records, encoder.handles);
    }
  }

  private final Packer packer = new Packer();
  private final List<Handle> handles = new ArrayList<>();
  private boolean isInKey;
  private boolean isInRecord;

  /** Gets the class of each record that is not part of a key. It may be null. */
  private final List<Class<?>> records;

  private Encoder(List<Class<?>> records) {
    this.records = records;
  }

  /** As {@link #request}, and adds to {@code records} the classes that it stores. */
  static byte[] storing(List<Class<?>> records, Object[] items) {
    return encode(Arrays.asList(items), 0, records);
  }

  static byte[] request(Object... items) {
    return encode(Arrays.asList(items), 0, null);
  }

  private static byte[] encode(Object value, int depth, List<Class<?>> records) {
    Encoder encoder = new Encoder(records);
    encoder.value(value, depth);
    return encoder.packer.toBytes();
  }

  private void value(Object value, int depth) {
    if (depth > MAX_DEPTH) {
      throw new TesselException(BAD_VALUE, "the value holds itself, or is nested too deeply");
    }
    switch (value) {
      case null -> packer.nil();
      case Long number -> packer.signed(number);
      case String text -> string(text);
      case Handle handle -> {
        handles.add(handle);
        value(handle.packed(), depth);
      }
      case Encoded encoded -> {
        packer.item(encoded.bytes);
        encoded.records.forEach(this::note);
      }
      case Packed(byte[] bytes) -> packer.handle(bytes);
      case Key(Object key) -> key(key, depth);
      case Boolean truth -> packer.bool(truth);
      case Integer _, Short _, Byte _ -> packer.signed(((Number) value).longValue());
      case Double number -> packer.real(number);
      case Float number -> {
        if (!isInRecord) {
          note(UnknownFields.LOOSE_FLOATS);
        }
        packer.real(number);
      }
      case BigInteger number when number.bitLength() < Long.SIZE ->
          packer.signed(number.longValue());
      case BigInteger number when number.signum() > 0 && number.bitLength() == Long.SIZE ->
          packer.unsigned(number.longValue());
      case byte[] bytes -> packer.binary(bytes);
      case Enum<?> constant -> string(constant.name());
      case Optional<?> outer when outer.equals(Optional.of(Optional.empty())) ->
          throw new TesselException(
              BAD_VALUE, "an Optional of an empty one would be read back as empty");
      case Optional<?> optional -> value(optional.orElse(null), depth + 1);
      case Set<?> set when isInKey -> marked('s', sorted(set, item -> item, depth + 1), depth + 1);
      case Set<?> set -> items(sorted(set, item -> item, depth + 1), depth + 1);
      case Collection<?> items -> items(items, depth + 1);
      case Map<?, ?> map -> entries(map, depth + 1);
      case Record fields -> fields(fields, depth + 1);
      case Object _ when Codec.of(value.getClass()) instanceof Codec<?, ?> codec -> {
        if (isInKey && codec.stored() == String.class) {
          marked(value instanceof BigDecimal ? 'd' : 't', List.of(codec.toStored(value)), depth);
        } else {
          value(codec.toStored(value), depth);
        }
      }
      default ->
          throw new TesselException(
              BAD_VALUE,
              ("this %s cannot be stored; use null, a boolean, number of 64 bits, string, byte[],"
                      + " enum, Optional, collection, map, record, handle, time, BigDecimal or UUID")
                  .formatted(value.getClass().getName()));
    }
  }

  private void key(Object key, int depth) {
    isInKey = true;
    value(key, depth);
    isInKey = false;
  }

  private void string(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (!new String(bytes, UTF_8).equals(text)) {
      throw new TesselException(BAD_VALUE, "a string has a lone surrogate");
    }
    packer.utf8(bytes);
  }

  /** The length comes from a copy, since another thread may change a concurrent collection. */
  private void items(Collection<?> collection, int depth) {
    Object[] items = collection.toArray();
    packer.array(items.length);
    for (Object item : items) {
      value(item, depth);
    }
  }

  private void marked(char mark, List<?> items, int depth) {
    packer.array(1 + items.size());
    packer.mark(mark);
    items.forEach(item -> value(item, depth));
  }

  private void entries(Map<?, ?> map, int depth) {
    List<Map.Entry<?, ?>> entries = new ArrayList<>();
    map.forEach((key, value) -> entries.add(new SimpleEntry<>(key, value)));
    packer.map(entries.size());
    boolean isOrdered = map instanceof SequencedMap;
    for (var entry : isOrdered ? entries : sorted(entries, e -> e.getKey(), depth)) {
      value(entry.getKey(), depth);
      value(entry.getValue(), depth);
    }
  }

  private void note(Class<?> type) {
    if (records != null && !isInKey && !records.contains(type)) {
      records.add(type);
    }
  }

  private void fields(Record fields, int depth) {
    note(fields.getClass());
    RecordShape shape = RecordShape.of(fields.getClass());
    Map<Object, Object> stored = new LinkedHashMap<>();
    for (int i = 0; i < shape.names().size(); i++) {
      try {
        stored.put(shape.names().get(i), shape.accessors().get(i).invoke(fields));
      } catch (ReflectiveOperationException e) {
        throw new TesselException(BAD_VALUE, "cannot read a " + fields.getClass() + ": " + e);
      }
    }
    if (stored.remove(Field.UNKNOWN) instanceof Map<?, ?> unknown) {
      unknown.forEach(stored::putIfAbsent);
    }
    boolean wasInRecord = isInRecord;
    isInRecord = true;
    entries(stored, depth);
    isInRecord = wasInRecord;
  }

  /** In an order that every process agrees on, so that equal values are equal bytes. */
  private static <T> List<T> sorted(Collection<T> items, Function<T, Object> key, int depth) {
    record Keyed<T>(byte[] key, T item) {}
    return items.stream()
        .map(item -> new Keyed<>(encode(key.apply(item), depth, null), item))
        .sorted((a, b) -> Arrays.compareUnsigned(a.key, b.key))
        .map(Keyed::item)
        .toList();
  }
}
