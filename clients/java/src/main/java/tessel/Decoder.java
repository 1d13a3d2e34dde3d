package tessel;

import static tessel.TesselException.Kind.MISUSE;
import static tessel.TesselException.Kind.WRONG_TYPE;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.math.BigInteger;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Turns MessagePack into the Java type that the reader asks for, or fails if it does not fit. */
final class Decoder {
  private static final Map<Class<?>, Class<?>> BOXES =
      Map.of(
          boolean.class,
          Boolean.class,
          byte.class,
          Byte.class,
          short.class,
          Short.class,
          int.class,
          Integer.class,
          long.class,
          Long.class,
          float.class,
          Float.class,
          double.class,
          Double.class);

  /** Stands for a type that the program has not given. Only null can be read as it. */
  interface Unknown {}

  /** Stands for a {@code T}, or else for null if the value is of another type. */
  interface IfItFits<T> {}

  private final Unpacker unpacker;
  private final List<UnknownFields.Loss> losses = new ArrayList<>();

  /** The classes of the outermost record that is being read, and of those inside it. */
  private final List<Class<?>> records = new ArrayList<>();

  /** Where the latest value starts. */
  private int start;

  private boolean isInRecord;

  private Decoder(byte[] bytes) {
    unpacker = new Unpacker(bytes);
  }

  /** Returns the value of a reply, or throws its error. */
  @SuppressWarnings("unchecked")
  static <T> T reply(byte[] reply, Type type) {
    Decoder decoder = new Decoder(reply);
    decoder.unpacker.next(); // The start of the array of two.
    if (decoder.unpacker.next() instanceof String kind) {
      throw TesselException.of(kind, (String) decoder.unpacker.next());
    }
    T value = (T) decoder.whole(type);
    // Had that failed, the program would have no record that it could write back.
    decoder.losses.forEach(UnknownFields.Loss::remember);
    return value;
  }

  /** One of a generic type's arguments, or {@code Object} if it has none. */
  static Type argument(Type type, int index) {
    return switch (type) {
      case ParameterizedType generic -> generic.getActualTypeArguments()[index];
      case WildcardType wildcard -> argument(wildcard.getUpperBounds()[0], index);
      default -> Object.class;
    };
  }

  static Class<?> raw(Type type) {
    return switch (type) {
      case Class<?> plain -> plain;
      case ParameterizedType generic -> raw(generic.getRawType());
      case WildcardType wildcard -> raw(wildcard.getUpperBounds()[0]);
      default -> Object.class;
    };
  }

  static Class<?> boxed(Class<?> type) {
    return type.isPrimitive() ? BOXES.getOrDefault(type, type) : type;
  }

  /** Whether an array can be read as this class. */
  static boolean holdsItems(Class<?> type) {
    return type.isAssignableFrom(ArrayList.class) || type.isAssignableFrom(LinkedHashSet.class);
  }

  /** Whether a map can be read as this class, which is not a record. */
  static boolean holdsEntries(Class<?> type) {
    return type.isAssignableFrom(LinkedHashMap.class);
  }

  /** The largest whole number that fits in the field of a type that these stored names lead to. */
  static long mostIn(Type type, List<String> path) {
    Class<?> raw = raw(type);
    if (raw == Optional.class) {
      return mostIn(argument(type, 0), path);
    }
    if (!path.isEmpty()) {
      Type field = Map.class.isAssignableFrom(raw) ? argument(type, 1) : Object.class;
      int index = raw.isRecord() ? RecordShape.of(raw).names().indexOf(path.getFirst()) : -1;
      return mostIn(
          index < 0 ? field : component(type, RecordShape.of(raw), index),
          path.subList(1, path.size()));
    }
    return switch (raw.getSimpleName()) {
      case "byte", "Byte" -> Byte.MAX_VALUE;
      case "short", "Short" -> Short.MAX_VALUE;
      case "int", "Integer" -> Integer.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }

  /**
   * A type's own code may throw anything. That is {@code WRONG_TYPE} too, so that a take is undone,
   * or keeps its item.
   */
  private Object whole(Type type) {
    try {
      return value(type);
    } catch (TesselException e) {
      throw e;
    } catch (Throwable e) {
      String why = "the code of the value's type threw a " + e.getClass().getName();
      throw (TesselException) new TesselException(WRONG_TYPE, why).initCause(e);
    }
  }

  private Object value(Type type) {
    if (raw(type) == ListedKey.class) {
      Encoder.Encoded stored = Encoder.Encoded.ofBytes(unpacker.peek());
      return new ListedKey<>(stored, value(argument(type, 0)));
    }
    if (raw(type) != IfItFits.class) {
      start = unpacker.position();
      return convert(unpacker.next(), type);
    }
    Runnable rewind = unpacker.mark();
    int earlier = losses.size();
    try {
      return whole(argument(type, 0));
    } catch (TesselException e) {
      losses.subList(earlier, losses.size()).clear();
      rewind.run();
      unpacker.skip();
      return null;
    }
  }

  private Object convert(Object found, Type type) {
    if (type instanceof WildcardType wildcard) {
      return convert(found, wildcard.getUpperBounds()[0]);
    }
    if (found != null && (type == Unknown.class || type instanceof TypeVariable)) {
      throw new TesselException(
          MISUSE,
          "the type to read is not known at run time; give all of it, as in"
              + " tx.var(value).as(new TypeOf<TVar<Set<Integer>>>() {})");
    }
    Class<?> raw = raw(type);
    if (raw == Optional.class) {
      return Optional.ofNullable(found == null ? null : convert(found, argument(type, 0)));
    }
    if (found != null && !isInRecord && UnknownFields.mayLose(raw)) {
      return convertAndCompare(found, type);
    }
    if (found != null && Codec.of(raw) instanceof Codec<?, ?> codec) {
      return codec.fromStored(convert(found, codec.stored()));
    }
    Class<?> boxed = boxed(raw);
    Object value =
        switch (found) {
          case Number number -> number(number, boxed);
          case String name when raw.isEnum() -> constant(raw, name);
          case Unpacker.Items(int count) -> items(count, type);
          case Unpacker.Entries(int count) ->
              raw.isRecord() ? fields(count, type) : entries(count, type);
          case Unpacker.Extension(byte tag, byte[] bytes) when tag == Packer.HANDLE_EXTENSION ->
              Handle.of(bytes, type);
          case Unpacker.Extension _ -> throw mismatch("an unknown MessagePack extension", type);
          case null, default -> found;
        };
    if (value == null ? raw.isPrimitive() : !boxed.isInstance(value)) {
      throw mismatch("%.40s".formatted(value), type);
    }
    return value;
  }

  /** Converts a value that is in no record, and notes what it has lost. */
  private Object convertAndCompare(Object found, Type type) {
    int from = start;
    isInRecord = true;
    records.clear();
    try {
      Object value = convert(found, type);
      losses.addAll(UnknownFields.lossesOf(unpacker.since(from), value, records));
      return value;
    } finally {
      isInRecord = false;
    }
  }

  /** The number as the class that is wanted, if it fits, and otherwise as it is. */
  private static Object number(Number number, Class<?> wanted) {
    return switch (number) {
      case Number _ when wanted.isInstance(number) -> number;
      case Long whole when wanted == Integer.class && whole == whole.intValue() -> whole.intValue();
      case Long whole when wanted == Short.class && whole == whole.shortValue() ->
          whole.shortValue();
      case Long whole when wanted == Byte.class && whole == whole.byteValue() -> whole.byteValue();
      case Long whole when wanted == BigInteger.class -> BigInteger.valueOf(whole);
      case Long whole when isRounded(BigInteger.valueOf(whole), wanted) -> whole;
      case BigInteger whole when isRounded(whole, wanted) -> whole;
      case Number _ when wanted == Double.class -> number.doubleValue();
      case Double real when Double.isFinite(real) && Float.isInfinite(real.floatValue()) -> real;
      case Number _ when wanted == Float.class -> number.floatValue();
      default -> number;
    };
  }

  /** Whether a float is wanted, and has too few bits of precision for this integer. */
  private static boolean isRounded(BigInteger whole, Class<?> wanted) {
    int bits = whole.abs().bitLength() - whole.getLowestSetBit();
    return wanted == Double.class && bits > Double.PRECISION
        || wanted == Float.class && bits > Float.PRECISION;
  }

  private static Object constant(Class<?> type, String name) {
    return Arrays.stream(type.getEnumConstants())
        .filter(constant -> ((Enum<?>) constant).name().equals(name))
        .findAny()
        .orElseThrow(() -> mismatch(name, type));
  }

  private Object items(int count, Type type) {
    if (raw(type) == Map.Entry.class && count == 2) {
      Object key = value(argument(type, 0));
      try {
        return new AbstractMap.SimpleImmutableEntry<>(key, value(argument(type, 1)));
      } catch (TesselException e) {
        throw key instanceof ListedKey<?> listed ? listed.blame(e) : e;
      }
    }
    if (!holdsItems(raw(type))) {
      throw mismatch("an array", type);
    }
    Collection<Object> items =
        raw(type).isAssignableFrom(ArrayList.class) ? new ArrayList<>() : new LinkedHashSet<>();
    for (int i = 0; i < count; i++) {
      items.add(value(argument(type, 0)));
    }
    if (items.size() < count) {
      throw mismatch("an array with items that are equal in Java", type);
    }
    return items;
  }

  private Object entries(int count, Type type) {
    if (!holdsEntries(raw(type))) {
      throw mismatch("a map", type);
    }
    Map<Object, Object> entries = new LinkedHashMap<>();
    for (int i = 0; i < count; i++) {
      entries.put(value(argument(type, 0)), value(argument(type, 1)));
    }
    if (entries.size() < count) {
      throw mismatch("a map with keys that are equal in Java", type);
    }
    return entries;
  }

  /** Only an {@code Optional} component may be missing. See also {@link Field#UNKNOWN}. */
  private Object fields(int count, Type type) {
    RecordShape shape = RecordShape.of(raw(type));
    if (!records.contains(raw(type))) {
      records.add(raw(type));
    }
    Map<Object, Object> found = new LinkedHashMap<>();
    Map<Object, Object> unknown = new LinkedHashMap<>();
    found.put(Field.UNKNOWN, unknown);
    for (int i = 0; i < count; i++) {
      Object name = value(String.class);
      int index = name == null || name.equals(Field.UNKNOWN) ? -1 : shape.names().indexOf(name);
      if (index < 0 && shape.names().contains(Field.UNKNOWN)) {
        unknown.put(name, value(Object.class));
      } else if (index < 0) {
        unpacker.skip();
      } else {
        found.put(name, value(component(type, shape, index)));
      }
    }
    boolean hasFields = !shape.names().isEmpty() && !shape.names().contains(Field.UNKNOWN);
    if (count > 0 && found.size() == 1 && hasFields) {
      throw mismatch("a map with none of " + shape.names(), type);
    }
    Object[] values = new Object[shape.names().size()];
    for (int i = 0; i < values.length; i++) {
      String name = shape.names().get(i);
      if (!found.containsKey(name) && shape.accessors().get(i).getReturnType() != Optional.class) {
        throw mismatch("a map without " + name, type);
      }
      values[i] = found.getOrDefault(name, Optional.empty());
    }
    try {
      return shape.constructor().newInstance(values);
    } catch (ReflectiveOperationException | IllegalArgumentException e) {
      throw (TesselException) mismatch(found.toString(), type).initCause(e);
    }
  }

  /** The type of a component, with the type variables of its record replaced. */
  static Type component(Type record, RecordShape shape, int index) {
    Type declared = shape.accessors().get(index).getGenericReturnType();
    return shape.isGeneric() ? within(record, declared) : declared;
  }

  private static Type within(Type owner, Type type) {
    return switch (type) {
      case TypeVariable<?> variable ->
          argument(owner, Arrays.asList(raw(owner).getTypeParameters()).indexOf(variable));
      case WildcardType wildcard -> within(owner, wildcard.getUpperBounds()[0]);
      case ParameterizedType generic -> {
        var arguments = Arrays.stream(generic.getActualTypeArguments()).map(t -> within(owner, t));
        yield TypeOf.generic(raw(generic), arguments.toArray(Type[]::new));
      }
      default -> type;
    };
  }

  static TesselException mismatch(String found, Type wanted) {
    return new TesselException(
        WRONG_TYPE, "found " + found + " in place of a " + raw(wanted).getSimpleName());
  }
}
