package tessel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessel.TesselException.Kind.BAD_VALUE;

import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.AbstractMap.SimpleEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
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

  /** A value that its handle would read back as this type. It is refused if that could not work. */
  record Declared(Object value, Type type) {}

  /**
   * What a value would be stored as. {@code records} has each record's offset, and then the index
   * of its class.
   */
  record Rewrite(byte[] bytes, List<Class<?>> classes, List<Integer> records) {
    static Rewrite of(Object value) {
      Encoder encoder = new Encoder(new ArrayList<>());
      encoder.starts = new ArrayList<>();
      encoder.value(value, Object.class, 0);
      return new Rewrite(encoder.packer.toBytes(), encoder.records, encoder.starts);
    }
  }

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
      encoder.value(value, Object.class, 0);
      // The program may close its own handles meanwhile.
      encoder.handles.replaceAll(it -> it.as(new TypeOf<Handle>() {}));
      return new Encoded(encoder.packer.toBytes(), encoder.records, encoder.handles);
    }
  }

  private final Packer packer = new Packer();
  private final List<Handle> handles = new ArrayList<>();
  private boolean isInKey;
  private boolean isInRecord;

  /** Whether the value is already stored, and a program may read it as any other type. */
  private boolean isStored;

  /** Gets the class of each record that is not part of a key. It may be null. */
  private final List<Class<?>> records;

  /** Only a {@link Rewrite} has these. */
  private List<Integer> starts;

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

  /** Fails if a value that has been stored, or a part of it, is behind an interface in a type. */
  static void checkStored(Object value, Type type) {
    Encoder encoder = new Encoder(null);
    encoder.isStored = true;
    encoder.value(value, type, 0);
  }

  /** The type that a stored value must be readable as. It is {@code Object} for a conversion. */
  private static Type declaredFor(Object value, Type type) {
    Class<?> raw = Decoder.raw(type);
    if (raw.isInstance(value) || value instanceof Collection && Decoder.holdsItems(raw)) {
      return type;
    }
    return raw == Optional.class ? declaredFor(value, Decoder.argument(type, 0)) : Object.class;
  }

  private static byte[] encode(Object value, int depth, List<Class<?>> records) {
    Encoder encoder = new Encoder(records);
    encoder.value(value, Object.class, depth);
    return encoder.packer.toBytes();
  }

  /** {@code read} is what it would be read back as. */
  private void value(Object value, Type read, int depth) {
    Type type = isStored ? declaredFor(value, read) : read;
    if (depth > MAX_DEPTH) {
      throw new TesselException(BAD_VALUE, "the value holds itself, or is nested too deeply");
    }
    switch (value) {
      case null -> packer.nil();
      case Long number -> packer.signed(number);
      case String text -> string(text);
      case Handle _ when isStored -> packer.nil(); // It may have been closed since.
      case Handle handle -> {
        handles.add(handle);
        packer.handle(handle.packed().bytes());
      }
      case Encoded encoded -> {
        packer.item(encoded.bytes);
        encoded.records.forEach(this::note);
      }
      case Packed(byte[] bytes) -> packer.handle(bytes);
      case Key(Object key) -> key(key, depth);
      case Declared(Object inner, Type declared) -> value(inner, declared, depth);
      case Boolean truth -> packer.bool(truth);
      case Integer _, Short _, Byte _ -> packer.signed(((Number) value).longValue());
      case Double number -> packer.real(number);
      case Float number -> {
        if (!isInRecord) {
          note(Float.class);
        }
        packer.real(number);
      }
      case BigInteger number when number.bitLength() < Long.SIZE ->
          packer.signed(number.longValue());
      case BigInteger number when number.signum() > 0 && number.bitLength() == Long.SIZE ->
          packer.unsigned(number.longValue());
      case byte[] bytes -> packer.binary(bytes);
      case Enum<?> constant -> {
        refuseUnless(Decoder.raw(type) == constant.getDeclaringClass(), value, type);
        string(constant.name());
      }
      case Optional<?> outer when outer.equals(Optional.of(Optional.empty())) ->
          throw new TesselException(
              BAD_VALUE, "an Optional of an empty one would be read back as empty");
      case Optional<?> optional ->
          value(optional.orElse(null), Decoder.argument(type, 0), depth + 1);
      case Collection<?> items -> items(items, type, depth + 1);
      case Map<?, ?> map -> entries(map, type, depth + 1);
      case Record fields -> fields(fields, type, depth + 1);
      case Object _ when Codec.of(value.getClass()) instanceof Codec<?, ?> codec ->
          coded(value, codec, type, depth);
      default ->
          throw new TesselException(
              BAD_VALUE,
              ("this %s cannot be stored; use null, a boolean, number of 64 bits, string, byte[],"
                      + " enum, Optional, collection, map, record, handle, time, BigDecimal or UUID")
                  .formatted(value.getClass().getName()));
    }
  }

  /**
   * Nothing of a value's class is stored, so its reader must know that from {@code type} alone. A
   * key finds its entry without being read.
   */
  private void refuseUnless(boolean isKnown, Object value, Type type) {
    if (isKnown) {
      return;
    }
    if (isInKey) {
      SealedKeys.check(value, Decoder.raw(type));
    } else if (Decoder.raw(type) != Object.class && type != Decoder.Unknown.class) {
      throw new TesselException(
          BAD_VALUE,
          "this %s could not be read back as a %s, since its class is not stored; declare a record's own class, or a List, Set or Map"
              .formatted(value.getClass().getSimpleName(), Decoder.raw(type).getSimpleName()));
    }
  }

  private void key(Object key, int depth) {
    isInKey = true;
    value(key, Object.class, depth);
    isInKey = false;
  }

  private void string(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (!new String(bytes, UTF_8).equals(text)) {
      throw new TesselException(BAD_VALUE, "a string has a lone surrogate");
    }
    packer.utf8(bytes);
  }

  private void coded(Object value, Codec<?, ?> codec, Type type, int depth) {
    refuseUnless(Decoder.raw(type) == codec.type(), value, type);
    if (!isInRecord) {
      note(codec.type());
    }
    if (isInKey && codec.stored() == String.class) {
      packer.array(2);
      packer.mark(value instanceof BigDecimal ? 'd' : 't');
    }
    value(codec.toStored(value), Object.class, depth);
  }

  /** The length comes from a copy, since another thread may change a concurrent collection. */
  private void items(Collection<?> collection, Type type, int depth) {
    refuseUnless(Decoder.holdsItems(Decoder.raw(type)), collection, type);
    boolean isSet = collection instanceof Set;
    boolean isOrdered =
        !isSet || !isInKey && SequencedSet.class.isAssignableFrom(Decoder.raw(type));
    Object[] items = (isOrdered ? collection : sorted(collection, item -> item, depth)).toArray();
    if (isSet && isInKey) {
      packer.array(1 + items.length);
      packer.mark('s');
    } else {
      packer.array(items.length);
    }
    for (Object item : items) {
      value(item, Decoder.argument(type, 0), depth);
    }
  }

  private void entries(Map<?, ?> map, Type type, int depth) {
    refuseUnless(Decoder.holdsEntries(Decoder.raw(type)), map, type);
    List<Map.Entry<?, ?>> entries = new ArrayList<>();
    map.forEach((key, value) -> entries.add(new SimpleEntry<>(key, value)));
    packer.map(entries.size());
    boolean isOrdered = map instanceof SequencedMap;
    for (var entry : isOrdered ? entries : sorted(entries, e -> e.getKey(), depth)) {
      value(entry.getKey(), Decoder.argument(type, 0), depth);
      value(entry.getValue(), Decoder.argument(type, 1), depth);
    }
  }

  /** Notes a record that starts here. */
  private void note(Class<?> type) {
    if (records != null && !isInKey && !records.contains(type)) {
      records.add(type);
    }
    if (starts != null) {
      starts.add(packer.position());
      starts.add(records.indexOf(type));
    }
  }

  private void fields(Record fields, Type type, int depth) {
    boolean isDeclared = Decoder.raw(type) == fields.getClass();
    refuseUnless(isDeclared, fields, type);
    note(fields.getClass());
    RecordShape shape = RecordShape.of(fields.getClass());
    List<String> names = shape.names();
    int place = names.indexOf(Field.UNKNOWN);
    List<Object> unknown = new ArrayList<>(); // Each name, and then its value.
    if (place >= 0 && component(fields, shape, place) instanceof Map<?, ?> all) {
      all.forEach(
          (name, value) -> {
            if (name == null || name.equals(Field.UNKNOWN) || !names.contains(name)) {
              Collections.addAll(unknown, name, value);
            }
          });
    }
    packer.map(names.size() - (place < 0 ? 0 : 1) + unknown.size() / 2);
    boolean wasInRecord = isInRecord;
    isInRecord = true;
    for (int i = 0; i < names.size(); i++) {
      if (i != place) {
        string(names.get(i));
        Type declared = isDeclared ? Decoder.component(type, shape, i) : Object.class;
        value(component(fields, shape, i), declared, depth);
      }
    }
    for (Object it : unknown) {
      value(it, Object.class, depth);
    }
    isInRecord = wasInRecord;
  }

  private static Object component(Record fields, RecordShape shape, int index) {
    try {
      return shape.accessors().get(index).invoke(fields);
    } catch (ReflectiveOperationException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      String why = "cannot read a " + fields.getClass() + ": " + cause.getClass().getName();
      throw (TesselException) new TesselException(BAD_VALUE, why).initCause(cause);
    }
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
