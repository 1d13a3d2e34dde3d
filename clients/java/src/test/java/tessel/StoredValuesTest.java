package tessel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tessel.TesselException.Kind.MISUSE;
import static tessel.TesselException.Kind.WRONG_TYPE;

import java.io.IOException;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Each value of the table that all languages share is read, changed and written by each type that
 * can read it. The result must keep all that was stored, or else the write must be refused.
 */
class StoredValuesTest {
  private static final int WAYS = 5;

  enum Kind {
    Paid
  }

  record Counted(int count) {}

  record Keeping(int count, @Field(Field.UNKNOWN) Map<String, Object> unknown) {}

  record Tagged(Kind kind, int count, Optional<Double> note) {}

  /** Its constructor changes what was stored. */
  record Noted(int count, String note) {
    Noted {
      note = note.toUpperCase(Locale.ROOT);
    }
  }

  record Holder<T>(int count, T part) {}

  private static final List<Class<?>> RECORDS =
      List.of(
          Counted.class,
          Keeping.class,
          Tagged.class,
          Noted.class,
          Holder.class,
          Codec.of(Duration.class).stored());

  /** Such a value is a new one once it leaves its record. */
  private static final List<Class<?>> LOOSE =
      List.of(
          Float.class,
          Instant.class,
          OffsetDateTime.class,
          LocalDateTime.class,
          LocalTime.class,
          LocalDate.class,
          BigDecimal.class,
          UUID.class,
          Duration.class);

  private final Tessel tessel = Tessel.connect();
  private final Map<String, byte[]> table = new LinkedHashMap<>();
  private int kept;
  private int refused;

  StoredValuesTest() throws IOException {
    for (String line : Files.readAllLines(Path.of("../conformance/stored_values.tsv"))) {
      if (!line.startsWith("#")) {
        table.put(line.split("\t")[0], HexFormat.of().parseHex(line.split("\t")[1]));
      }
    }
  }

  @AfterEach
  void close() {
    forgetLosses();
    tessel.close();
  }

  @Test
  void aRewriteKeepsAllThatWasStoredOrIsRefused() {
    List<Type> types =
        List.of(
            Counted.class,
            Keeping.class,
            Tagged.class,
            Kind.class,
            Long.class,
            Double.class,
            BigInteger.class,
            String.class,
            byte[].class,
            TypeOf.generic(Optional.class, Counted.class),
            TypeOf.generic(List.class, Counted.class),
            TypeOf.generic(Set.class, Keeping.class),
            TypeOf.generic(Set.class, Integer.class),
            TypeOf.generic(Map.class, String.class, Counted.class),
            TypeOf.generic(Map.class, Counted.class, Integer.class),
            TypeOf.generic(Map.class, Double.class, Integer.class));
    for (Type type : types) {
      assertTrue(rewriteTable(type, true) > 0, type + " has kept no value");
    }
    for (Type type : LOOSE) {
      assertTrue(rewriteTable(type, false) > 0, type + " has kept no value");
    }
    rewriteTable(TypeOf.generic(Map.class, String.class, Float.class), false);
    rewriteTable(Noted.class, true);
  }

  @Test
  void everyValueIsKeptWithNoTypeAndInAPlaceForUnknownFields() {
    UnaryOperator<Object> add = it -> new Keeping(((Keeping) it).count + 1, ((Keeping) it).unknown);
    table.forEach(
        (name, stored) -> {
          rewrite(name, stored, Object.class, it -> it, Object.class, stored);
          rewrite(
              name, inRecord(1, stored), Keeping.class, add, Keeping.class, inRecord(2, stored));
          // The other checks trust this read.
          if (!name.equals("a float of 32 bits")) {
            assertArrayEquals(
                stored, Encoder.Encoded.of(decode(stored, Object.class)).bytes(), name);
          }
        });
    assertEquals(List.of(2 * WAYS * table.size(), 0), List.of(kept, refused));
  }

  @Test
  void eachNumberAndLengthHasItsShortestForm() {
    List<Object> values = new ArrayList<>();
    for (int bits = 0; bits < Long.SIZE; bits++) {
      for (long near = (1L << bits) - 1, step = 0; step < 3; near++, step++) {
        values.addAll(List.of(near, -near));
        if (bits <= 16) {
          values.addAll(
              List.of(
                  "a".repeat((int) near),
                  new byte[(int) near],
                  Collections.nCopies((int) near, 0)));
        }
      }
    }
    Type withBytes = TypeOf.generic(ListedKey.class, Object.class);
    for (Object value : values) {
      ListedKey<?> read = tessel.atomically(tx -> tx.ask(withBytes, "var.read", tx.var(value)));
      assertArrayEquals(read.stored().bytes(), Encoder.Encoded.of(value).bytes());
      assertTrue(value instanceof List || Objects.deepEquals(value, read.key()));
    }
  }

  /** Rewrites each value bare and as a field, and moves it out of that field if it may. */
  private int rewriteTable(Type type, boolean mayMove) {
    kept = 0;
    Type holder = TypeOf.generic(Holder.class, type);
    UnaryOperator<Object> add =
        it -> new Holder<>(((Holder<?>) it).count + 1, ((Holder<?>) it).part);
    table.forEach(
        (name, stored) -> {
          rewrite(name, stored, type, it -> it, type, stored);
          rewrite(name, inRecord(1, stored), holder, add, holder, inRecord(2, stored));
          if (mayMove) {
            rewrite(name, inRecord(1, stored), holder, it -> ((Holder<?>) it).part, type, stored);
          }
        });
    return kept;
  }

  /** Reads a value in each way, and writes what {@code change} makes of it. */
  private void rewrite(
      String name,
      byte[] stored,
      Type from,
      UnaryOperator<Object> change,
      Type to,
      byte[] expected) {
    try {
      decode(stored, from);
    } catch (TesselException e) {
      assertEquals(WRONG_TYPE, e.kind());
      return;
    }
    Places places = tessel.atomically(tx -> Places.of(tx, Encoder.Encoded.ofBytes(stored)));
    Places source = places.as(from);
    Places target = tessel.atomically(tx -> Places.of(tx, null)).as(to);
    for (int way = 0; way < WAYS; way++) {
      forgetLosses();
      Object changed = change.apply(read(source, way));
      try {
        Object now = write(target, way, changed);
        boolean isSet =
            Decoder.raw(to) == Set.class
                || changed instanceof Holder<?> it && it.part instanceof Set;
        assertTrue(
            keeps(decode(expected, Object.class), now, isSet),
            "%s has become %s as %s, by way %d".formatted(name, now, changed, way));
        kept++;
      } catch (TesselException | PartlyLoaded e) {
        assertEquals(
            MISUSE, ((TesselException) (e instanceof PartlyLoaded ? e.getCause() : e)).kind());
        refused++;
      }
    }
  }

  private record Places(
      TVar<Object> cell, TQueue<Object> queue, TMap<Long, Object> map, TWorkQueue<Object> jobs) {
    static Places of(Tx tx, Object value) {
      Places it =
          new Places(
              tx.var(null),
              tx.queue(Object.class),
              tx.map(Long.class, Object.class),
              tx.workQueue(Object.class, 1));
      it.cell.write(tx, value);
      it.queue.push(tx, value);
      it.map.insert(tx, 0L, value);
      it.jobs.put(tx, value);
      return it;
    }

    Places as(Type type) {
      return new Places(
          cell.retyped(TypeOf.generic(TVar.class, type)),
          queue.retyped(TypeOf.generic(TQueue.class, type)),
          map.retyped(TypeOf.generic(TMap.class, Long.class, type)),
          jobs.retyped(TypeOf.generic(TWorkQueue.class, type)));
    }
  }

  private Object read(Places from, int way) {
    return switch (way) {
      case 0 -> tessel.atomically(from.cell::read);
      case 1 -> tessel.atomically(from.queue::peek);
      case 2 -> tessel.atomically(from.map::entries).getFirst().getValue();
      case 3 -> tessel.atomically(tx -> from.jobs.claim(tx, Duration.ofHours(1))).job();
      default -> tessel.atomically(tx -> tx.takeLater(List.of(from.queue))).get();
    };
  }

  /** Stores a value, and returns it as it is then read with no type. */
  private Object write(Places to, int way, Object value) {
    Places untyped = to.as(Object.class);
    Set<Map.Entry<Long, Object>> entry = Collections.singletonMap(1L, value).entrySet();
    switch (way) {
      case 0 -> tessel.load(to.map, entry, _ -> {});
      case 1 -> tessel.run(tx -> to.map.insertMany(tx, entry));
      case 2 -> tessel.run(tx -> to.jobs.submit(tx, value, JobOptions.NONE.id("new")));
      case 3 -> tessel.run(tx -> to.cell.write(tx, value));
      default -> tessel.run(tx -> to.queue.push(tx, value));
    }
    return tessel.atomically(
        tx ->
            switch (way) {
              case 0, 1 -> untyped.map.waitFor(tx, 1L);
              case 2 -> untyped.jobs.job(tx, "new").orElseThrow().job();
              case 3 -> untyped.cell.read(tx);
              default -> {
                untyped.queue.pop(tx);
                yield untyped.queue.pop(tx);
              }
            });
  }

  /**
   * Compares two values that were read with no type. It shares no code with the library's
   * comparison.
   */
  private static boolean keeps(Object stored, Object now, boolean inAnyOrder) {
    if (stored instanceof List<?> old
        && now instanceof List<?> items
        && old.size() == items.size()) {
      return IntStream.range(0, old.size())
          .allMatch(
              at ->
                  inAnyOrder
                      ? items.stream().anyMatch(it -> keeps(old.get(at), it, true))
                      : keeps(old.get(at), items.get(at), false));
    }
    if (stored instanceof Map<?, ?> old && now instanceof Map<?, ?> entries) {
      return old.entrySet().stream()
          .allMatch(
              entry ->
                  entries.entrySet().stream()
                      .anyMatch(
                          it ->
                              keeps(entry.getKey(), it.getKey(), false)
                                  && keeps(entry.getValue(), it.getValue(), inAnyOrder)));
    }
    if (stored instanceof Long whole && now instanceof Double real) {
      return new BigDecimal(real).compareTo(new BigDecimal(whole)) == 0;
    }
    return Objects.deepEquals(stored, now);
  }

  private static byte[] inRecord(int count, byte[] part) {
    return after("\u0082\u00a5count" + (char) count + "\u00a4part", part);
  }

  private static Object decode(byte[] stored, Type type) {
    return Decoder.reply(after("\u0092\u00c0", stored), type);
  }

  private static byte[] after(String start, byte[] rest) {
    return (start + new String(rest, ISO_8859_1)).getBytes(ISO_8859_1);
  }

  /** Makes the process as it was when it started, for the classes that these tests use. */
  private static void forgetLosses() {
    try {
      var field = UnknownFields.class.getDeclaredField("OBJECTIONS");
      field.setAccessible(true);
      ClassValue<?> objections = (ClassValue<?>) field.get(null);
      RECORDS.forEach(objections::remove);
      LOOSE.forEach(objections::remove);
    } catch (ReflectiveOperationException e) {
      throw new AssertionError(e);
    }
  }
}
