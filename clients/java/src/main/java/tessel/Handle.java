package tessel;

import static tessel.TesselException.Kind.BAD_VALUE;
import static tessel.TesselException.Kind.MISUSE;

import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A reference to a variable, which can be compared, shared among threads and stored inside values.
 * The variable is kept until this object is garbage collected or closed.
 */
public abstract sealed class Handle implements AutoCloseable
    permits TVar,
        TCopied,
        TCounter,
        TBag,
        TQueue,
        TArray,
        TMap,
        TMVar,
        TChan,
        TSem,
        TBoundedBag,
        TTimer,
        TWorkQueue,
        Lease,
        TSpreadArray {
  private static final Cleaner CLEANER = Cleaner.create();

  /** The constructor for each kind, indexed by the number that a stored handle starts with. */
  private static final List<BiFunction<byte[], Type, Handle>> KINDS =
      List.of(
          TVar::new,
          TCounter::new,
          TBag::new,
          TQueue::new,
          TArray::new,
          TArray::new,
          TMap::new,
          TMVar::new,
          TChan::new,
          TSem::new,
          TBoundedBag::new,
          TTimer::new,
          TWorkQueue::new,
          Lease::new,
          TMap::new,
          TSpreadArray::new,
          TSpreadArray::new,
          TCopied::new,
          TRecordMap::new,
          TOrderedMap::new);

  private final Encoder.Packed packed;
  private final Type type;
  private final Cleaner.Cleanable release;
  private volatile boolean closed;

  /** Its first value, if that does not show its type. It is null once the attempt has ended. */
  volatile Object first;

  Handle(byte[] bytes, Type type) {
    this.packed = new Encoder.Packed(bytes);
    this.type = ownType(type);
    long hold = Native.askProcess(Long.class, "hold", packed);
    release = CLEANER.register(this, () -> Native.askProcess(Object.class, "release", hold));
  }

  /** Its class, with the arguments of {@code type}. A generic supertype has the same ones. */
  private Type ownType(Type type) {
    return type instanceof ParameterizedType generic
        ? TypeOf.generic(getClass(), generic.getActualTypeArguments())
        : getClass();
  }

  static Handle of(byte[] bytes, Type type) {
    Handle handle = KINDS.get(bytes[0]).apply(bytes, type);
    if (!Decoder.raw(type).isInstance(handle)) {
      handle.close();
      throw Decoder.mismatch(handle.id(), type);
    }
    return handle;
  }

  /**
   * Another handle on the same variable, which reads its values as {@code type} says. In the
   * attempt that made the variable, this is {@code BAD_VALUE} if it puts the first value behind an
   * interface.
   */
  public <H extends Handle> H as(TypeOf<H> type) {
    if (first instanceof Object value) {
      Type held = Decoder.argument(type.type, 0);
      boolean isArray = this instanceof TArray || this instanceof TSpreadArray;
      Encoder.checkStored(value, isArray ? Decoder.argument(held, 0) : held);
    }
    return retyped(type.type);
  }

  @SuppressWarnings("unchecked")
  <H extends Handle> H retyped(Type type) {
    try {
      return (H) of(packed().bytes(), type);
    } finally {
      Reference.reachabilityFence(this); // This keeps the variable until the other handle does.
    }
  }

  /** Its name in logs and commands. */
  public String id() {
    return (String) describe().get(1);
  }

  /** The host that owns its variable. */
  public int host() {
    return ((Long) describe().get(2)).intValue();
  }

  /** Lets go of the variable now. This object must not be used afterwards. */
  @Override
  public void close() {
    closed = true;
    release.clean();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Handle handle && Arrays.equals(packed.bytes(), handle.packed.bytes());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(packed.bytes());
  }

  @Override
  public String toString() {
    return id();
  }

  Encoder.Packed packed() {
    if (closed) {
      throw new TesselException(MISUSE, "the handle " + this + " has been closed");
    }
    return packed;
  }

  /** Its own type, with its arguments. */
  Type type() {
    return type;
  }

  /** The type of what it holds. A map has two. */
  Type content(int index) {
    return Decoder.argument(type, index);
  }

  /** {@code value} as an argument, which is refused unless this handle could read it back. */
  Object checked(Object value) {
    return checked(value, 0);
  }

  /** The same, for one of the two types of a map. */
  Object checked(Object value, int index) {
    boolean isOneCase =
        content(index) == Decoder.Unknown.class
            && value instanceof Record
            && Tx.isOneCase(value.getClass());
    if (value == null
        || !isOneCase
            && fits(value instanceof Handle it ? it.type : value.getClass(), content(index))) {
      return new Encoder.Declared(value, content(index));
    }
    throw new TesselException(
        BAD_VALUE,
        "this %s would be read back as another type; give the handle its type with `as`"
            .formatted(value.getClass().getSimpleName()));
  }

  /** Whether a {@code written} is a {@code held}, as far as both types are known. */
  private static boolean fits(Type written, Type held) {
    Class<?> from = Decoder.raw(written);
    Class<?> to = Decoder.raw(held);
    if (Stream.of(from, to).anyMatch(it -> it.isPrimitive() || it == Decoder.Unknown.class)) {
      return true;
    }
    if (from != to) {
      return from == Object.class || to.isAssignableFrom(from);
    }
    return IntStream.range(0, to.getTypeParameters().length)
        .allMatch(i -> fits(Decoder.argument(written, i), Decoder.argument(held, i)));
  }

  /** An array's length, a capacity, a work queue's number of tries, or else 0. */
  long extent() {
    return (Long) describe().get(3);
  }

  private List<Object> describe() {
    return Native.askProcess(List.class, "describe", packed);
  }
}
