package tessel;

import static tessel.TesselException.Kind.BAD_VALUE;
import static tessel.TesselException.Kind.TOO_LARGE;
import static tessel.TesselException.Kind.WRONG_TYPE;

import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The records that one request stores, and those of its reply that lack a stored field.
 *
 * <p>Only this package knows a record's components. So it reports these, and the native library
 * decides what to refuse. See docs/abi.md.
 */
final class UnknownFields {
  /** A record that was read without a stored field. */
  record Loss(Record record, String field) {}

  /** Makes a request whose own records are not reported. */
  interface Teller {
    void tell(String verb, Object... arguments);
  }

  private static final String OBJECTION =
      "this would drop the stored field \"%s\", which a %s does not have; keep it in a"
          + " @Field(Field.UNKNOWN) Map<String, Object>, or call tx.dropUnknownFields() first";

  /** How many classes this process has read with a loss. */
  private static final AtomicLong LOSSY = new AtomicLong();

  /** What the native library knows each class by. It is 0 until one is read with a loss. */
  private static final ClassValue<AtomicLong> NUMBERS =
      new ClassValue<>() {
        @Override
        protected AtomicLong computeValue(Class<?> type) {
          return new AtomicLong();
        }
      };

  final List<Loss> losses = new ArrayList<>();
  final List<Record> written = new ArrayList<>();

  /** The teller for what is read from a cluster outside any attempt. */
  static Teller tellerFor(Object cluster) {
    return (verb, arguments) ->
        Native.askProcess(
            Object.class, Stream.concat(Stream.of(verb, cluster), Stream.of(arguments)).toArray());
  }

  /** Decodes a reply that came inside another. */
  static <T> T decode(byte[] reply, Type result, Teller teller) {
    UnknownFields unknown = new UnknownFields();
    T value = Decoder.reply(reply, result, unknown);
    unknown.report(teller);
    return value;
  }

  /** This follows the request, because an insert reads the value that it replaces. */
  void report(Teller teller) {
    for (Loss loss : losses) {
      Class<?> type = loss.record.getClass();
      long number = NUMBERS.get(type).updateAndGet(it -> it > 0 ? it : LOSSY.incrementAndGet());
      String why = OBJECTION.formatted(loss.field, type.getSimpleName());
      try {
        teller.tell("has_read", Long.toString(number), identified(loss.record), why);
      } catch (TesselException e) {
        if (e.kind() != BAD_VALUE && e.kind() != TOO_LARGE) {
          throw e;
        }
        // It can be stored only once it has been changed.
        teller.tell("has_read", Long.toString(number), null, why);
      }
    }
    for (Record record : written) {
      if (numberOf(record) > 0) {
        teller.tell("stores", Long.toString(numberOf(record)), identified(record));
      }
    }
  }

  /** Whether a value has a record of a class that has been read with a loss. */
  static boolean mayHaveLost(Object value) {
    return LOSSY.get() > 0 && recordsIn(value).stream().anyMatch(it -> numberOf(it) > 0);
  }

  static List<Record> recordsIn(Object value) {
    List<Record> records = new ArrayList<>();
    Encoder.storing(records, new Object[] {value});
    return records;
  }

  /**
   * Reads what {@code value} is about to replace. If that loses a field, the write is then refused.
   */
  static void readTarget(Tx tx, String verb, Handle target, Object value) {
    Type type = target.content(0);
    if (Decoder.raw(type).isInterface() || Decoder.raw(type) == Object.class) {
      type = value instanceof Record ? value.getClass() : type;
    }
    try {
      tx.ask(type, verb, target);
    } catch (TesselException e) {
      // A value that cannot be read is not one that the program has read and changed. If the
      // attempt
      // itself has been misused, the write fails too.
      if (e.kind() != WRONG_TYPE && e.kind() != TesselException.Kind.MISUSE) {
        throw e;
      }
    }
  }

  /** A Java record has an identity, so an equal one that is new need not be taken for it. */
  private static List<Object> identified(Record record) {
    return List.of(System.identityHashCode(record), record);
  }

  /** It is 0 unless a record of this class has been read with a loss. */
  private static long numberOf(Record record) {
    return LOSSY.get() == 0 ? 0 : NUMBERS.get(record.getClass()).get();
  }
}
