package tessel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tessel.TesselException.Kind.BAD_VALUE;
import static tessel.TesselException.Kind.CANCELLED;
import static tessel.TesselException.Kind.MISUSE;
import static tessel.TesselException.Kind.WRONG_TYPE;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/**
 * Tests what is particular to Java. clients/conformance tests what every language shares. These
 * need a node at $TESSEL_ADDRESS.
 */
class TesselTest {
  record Box<T>(T item, List<T> more) {}

  record Order(
      @Field("order_id") int id,
      DayOfWeek day,
      Optional<String> note,
      Set<Short> tags,
      Map<Integer, Box<Float>> lines,
      TBag<Box<Integer>> parts) {}

  record Point(int x, Optional<Integer> y) {}

  private final Tessel tessel = Tessel.connect();
  private final TCounter counter = tessel.atomically(tx -> tx.counter(0));

  @AfterEach
  void nothingWasAppliedByAFailure() {
    try (tessel) {
      assertEquals(0, tessel.atomically(counter::get));
    }
  }

  private <T> T readAs(Object value, TypeOf<TVar<T>> type) {
    return tessel.atomically(tx -> tx.var(value).as(type).read(tx));
  }

  private static void assertFails(TesselException.Kind kind, Executable call) {
    assertEquals(kind, assertThrows(TesselException.class, call).kind());
  }

  @Test
  void aSumMustFitItsType() {
    TVar<Integer> number = tessel.atomically(tx -> tx.var(Integer.MAX_VALUE - 1));
    Body<Later<Integer>, RuntimeException> add = tx -> number.addLater(tx, 1, Guard.NONE);
    assertEquals(Integer.MAX_VALUE, tessel.atomically(add).get());
    assertFails(TesselException.Kind.OVERFLOW, () -> tessel.atomically(add));
  }

  @Test
  void aRecordThatDidNotFitMayBeWritten() {
    record Old(int left) {}
    tessel.atomically(
        tx -> {
          TVar<Old> old = tx.var(new Old(1));
          TVar<Point> migrated = old.as(new TypeOf<>() {});
          assertFails(WRONG_TYPE, () -> migrated.read(tx));
          migrated.write(tx, new Point(old.read(tx).left(), Optional.empty()));
          return null;
        });
  }

  @Test
  void recordsRoundTripWithTheirGenericTypes() {
    TBag<Box<Integer>> parts = tessel.atomically(tx -> tx.bag(Object.class).as(new TypeOf<>() {}));
    var lines = Map.of(1, new Box<>(0.1f, List.of(2f)));
    Order order = new Order(7, DayOfWeek.FRIDAY, Optional.empty(), Set.of((short) 3), lines, parts);
    Order read = tessel.atomically(tx -> tx.var(order).read(tx));
    assertEquals(order, read);

    Box<Integer> part = new Box<>(1, List.of(2));
    tessel.run(tx -> parts.put(tx, part));
    assertEquals(part, tessel.atomically(read.parts()::take));
    Map<String, Object> stored = readAs(order, new TypeOf<>() {});
    assertEquals(List.of(7L, "FRIDAY"), List.of(stored.get("order_id"), stored.get("day")));
  }

  @Test
  void aRecordCannotStoreTwoComponentsUnderOneName() {
    record Price(long amount, @Field("amount") long tax) {}
    assertFails(BAD_VALUE, () -> tessel.atomically(tx -> tx.var(new Price(100, 19)).read(tx)));
    var type = new TypeOf<TVar<Price>>() {};
    assertFails(BAD_VALUE, () -> readAs(Map.of("amount", 100), type));
  }

  @Test
  void collectionsThatChangeWhileTheyAreWrittenKeepTheirOwnItems() {
    // Each changes just after it is measured, as if another thread had moved an item.
    var growing =
        new ConcurrentLinkedQueue<Object>() {
          @Override
          public int size() {
            int size = super.size();
            add("moved");
            return size;
          }
        };
    var shrinking =
        new ConcurrentHashMap<>(Map.of("key", 1)) {
          @Override
          public int size() {
            int size = super.size();
            clear();
            return size;
          }
        };
    for (Object changing : List.of(growing, shrinking)) {
      List<Object> read = readAs(List.of(changing, "last"), new TypeOf<TVar<List<Object>>>() {});
      assertEquals("last", read.getLast());
    }
  }

  @Test
  void timesDecimalsAndUuidsHaveTheFormsThatEveryLanguageUses() {
    Map<Object, Object> forms =
        Map.of(
            Instant.ofEpochSecond(60),
            "1970-01-01T00:01:00Z",
            OffsetDateTime.parse("2031-02-03T12:04+01:00"),
            "2031-02-03T12:04:00+01:00",
            LocalDateTime.of(2031, 2, 3, 12, 4),
            "2031-02-03T12:04:00",
            LocalDate.of(2031, 2, 3),
            "2031-02-03",
            LocalTime.NOON,
            "12:00:00",
            new BigDecimal("19.90"),
            "19.90",
            Duration.ofMillis(-1500),
            Map.of("secs", -2L, "nanos", 500_000_000L));
    forms.forEach(
        (value, stored) -> {
          assertEquals(stored, readAs(value, new TypeOf<TVar<Object>>() {}));
          assertEquals(value, tessel.atomically(tx -> tx.var(value).read(tx)));
        });
    UUID id = new UUID(1, 2);
    byte[] bytes = readAs(id, new TypeOf<>() {});
    assertEquals("00000000000000010000000000000002", HexFormat.of().formatHex(bytes));
    assertEquals(id, readAs(bytes, new TypeOf<TVar<UUID>>() {}));
    var instant = new TypeOf<TVar<Instant>>() {};
    assertEquals(Instant.EPOCH, readAs("1970-01-01T01:00:00.000000+01:00", instant));
    assertFails(WRONG_TYPE, () -> readAs("yesterday", instant));
  }

  @Test
  void aRecordSkipsUnknownFieldsAndNeedsItsOwn() {
    record Older(int x, Optional<Integer> y) {}
    var type = new TypeOf<TVar<Older>>() {};
    assertEquals(
        new Older(1, Optional.empty()), readAs(Map.of("a", List.of(Map.of(1, 2)), "x", 1), type));
    assertFails(WRONG_TYPE, () -> readAs(Map.of("y", 1), type));
  }

  @Test
  void aRecordCanKeepTheFieldsThatItDoesNotKnow() {
    record Old(int count, @Field(Field.UNKNOWN) Map<String, Object> unknown) {}
    Old old = readAs(Map.of("count", 1, "added", "later"), new TypeOf<>() {});
    Object stored = readAs(new Old(2, old.unknown()), new TypeOf<TVar<Object>>() {});
    assertEquals(Map.of("count", 2L, "added", "later"), stored);
  }

  @Test
  void aValueThatDoesNotFitIsAnError() {
    assertFails(
        WRONG_TYPE, () -> readAs(Map.of(1, 1, 1.0, 2), new TypeOf<TVar<Map<Double, Long>>>() {}));
    assertFails(WRONG_TYPE, () -> readAs(1L << 31, new TypeOf<TVar<Integer>>() {}));
    assertFails(WRONG_TYPE, () -> readAs(BigInteger.TWO.pow(63), new TypeOf<TVar<Long>>() {}));
    assertFails(WRONG_TYPE, () -> readAs(1.5, new TypeOf<TVar<Long>>() {}));
    assertFails(WRONG_TYPE, () -> readAs("Caturday", new TypeOf<TVar<DayOfWeek>>() {}));
    assertFails(WRONG_TYPE, () -> readAs(List.of("a"), new TypeOf<TVar<List<Long>>>() {}));
    assertFails(WRONG_TYPE, () -> readAs(counter, new TypeOf<TVar<TSem>>() {}));
    assertFails(BAD_VALUE, () -> tessel.atomically(tx -> tx.var(BigInteger.TWO.pow(64))));
    assertFails(BAD_VALUE, () -> tessel.atomically(tx -> tx.var("\ud800")));
  }

  sealed interface State {}

  record Open(long id) implements State {}

  record Shipped(long id, String carrier) implements State {}

  @Test
  void aTypeThatTheFirstValueDoesNotShowMustBeGiven() {
    for (Object first :
        List.of(new Open(7), Set.of(1), List.of(1), Optional.of(1), new Box<>(1, List.of()))) {
      assertFails(MISUSE, () -> tessel.atomically(tx -> tx.var(first).read(tx)));
      assertFails(MISUSE, () -> tessel.atomically(tx -> tx.mvar(first).take(tx)));
    }
    assertEquals(Set.of(1), readAs(Set.of(1), new TypeOf<TVar<Set<Integer>>>() {}));
    assertFails(MISUSE, () -> readAsSet(Set.of(1)));
  }

  private <T> Set<T> readAsSet(Set<T> value) {
    return readAs(value, new TypeOf<TVar<Set<T>>>() {});
  }

  @Test
  void aValueIsNotWrittenWhereItWouldBeReadAsAnotherClass() {
    TVar<Object> point = tessel.atomically(tx -> tx.var(new Point(1, Optional.empty())));
    assertFails(BAD_VALUE, () -> tessel.run(tx -> point.write(tx, new Shipped(7, "DHL"))));
    TMVar<Number> number = tessel.atomically(tx -> tx.mvar(0.5));
    assertFails(BAD_VALUE, () -> tessel.run(tx -> number.write(tx, 2L)));
    assertFails(
        MISUSE,
        () -> tessel.atomically(tx -> tx.<Number>readVars(List.of(tx.var(0.5), tx.var(2L)))));
  }

  @Test
  void anOptionalOfAnEmptyOneIsNotStoredAsEmpty() {
    assertFails(BAD_VALUE, () -> tessel.atomically(tx -> tx.var(Optional.of(Optional.empty()))));
  }

  @Test
  void aHandleIsNotWrittenWhereItsValuesWouldBeReadAsAnotherClass() {
    TVar<TVar<Object>> outer = tessel.atomically(tx -> tx.var(tx.<Object>var(0.5)));
    assertFails(BAD_VALUE, () -> tessel.run(tx -> outer.write(tx, tx.var(2L))));
    tessel.run(tx -> outer.write(tx, tx.var(2.5)));
  }

  @Test
  void aNumberThatIsTooLargeForAFloatIsAnError() {
    assertFails(WRONG_TYPE, () -> readAs(1e300, new TypeOf<TVar<Float>>() {}));
  }

  @Test
  void anIntegerIsReadAsAFloatOnlyIfThatIsExact() {
    long odd = (1L << 53) + 1;
    var type = new TypeOf<TVar<Double>>() {};
    var unsigned = new BigInteger("18446744073709551615");
    for (Object number : List.of(odd, -odd, Long.MAX_VALUE, unsigned)) {
      assertFails(WRONG_TYPE, () -> readAs(number, type));
    }
    assertFails(WRONG_TYPE, () -> readAs((1 << 24) + 1, new TypeOf<TVar<Float>>() {}));
    assertEquals(0x1p53 + 2, readAs(odd + 1, type));
    assertEquals(-0x1p63, readAs(Long.MIN_VALUE, type));
  }

  @Test
  void aWildcardIsReadAsItsBound() {
    record Some<T>(List<? extends T> items, List<? extends Set<Integer>> sets) {}
    var some = new Some<>(List.of(1), List.of(Set.of(2)));
    assertEquals(some, readAs(some, new TypeOf<TVar<Some<Integer>>>() {}));
  }

  @Test
  void aRecordWithNoneOfTheStoredFieldsIsAnError() {
    record Note(Optional<String> text) {}
    assertFails(WRONG_TYPE, () -> readAs(Map.of("Text", "a"), new TypeOf<TVar<Note>>() {}));
  }

  @Test
  void aCheckedExceptionReachesTheCallerOrAHandler() {
    IOException planted = new IOException();
    Body<Object, IOException> failing =
        tx -> {
          counter.add(tx, 1);
          throw planted;
        };
    assertSame(planted, assertThrows(IOException.class, () -> tessel.atomically(failing)));
    assertSame(
        planted, tessel.atomically(tx -> tx.catching(IOException.class, failing, (_, e) -> e)));
  }

  @Test
  void anInterruptDuringTheBodyAppliesNothingAndIsKept() {
    Body.Statement<RuntimeException> body =
        tx -> {
          counter.add(tx, 1);
          Thread.currentThread().interrupt();
        };
    assertFails(CANCELLED, () -> tessel.run(body));
    assertTrue(Thread.interrupted());
  }

  @Test
  void aJobOfAnotherTypeIsClaimedAndBlocksNoOther() {
    TWorkQueue<Object> untyped = tessel.atomically(tx -> tx.workQueue(Object.class, 1));
    tessel.run(tx -> List.of("bad", 7).forEach(job -> untyped.put(tx, job)));
    TWorkQueue<Integer> jobs = untyped.as(new TypeOf<>() {});
    Claim<Integer> bad = tessel.atomically(tx -> jobs.claim(tx, Duration.ZERO));
    assertFalse(bad.isDecoded());
    assertThrows(UndecodableException.class, bad::job);
    assertEquals(7, tessel.atomically(tx -> jobs.claim(tx, Duration.ofHours(1))).job());
    assertEquals("bad", tessel.atomically(jobs.deadLetters()::pop));
  }

  @Test
  void anActionThatLeavesAnotherDoesNotFailTheCall() {
    tessel.run(tx -> tx.afterCommit(() -> tx.afterCommit(() -> {})));
  }

  @Test
  void anActionsErrorThatCannotBePrintedDoesNotFailTheCall() {
    Runnable action =
        () -> {
          throw new Error() {
            @Override
            public String toString() {
              throw new StackOverflowError();
            }
          };
        };
    tessel.run(tx -> tx.afterCommit(action));
  }

  @Test
  void aTxBelongsToItsThread() {
    Throwable[] failure = {null};
    Body<Throwable, RuntimeException> swallow =
        tx ->
            failure[0] =
                CompletableFuture.runAsync(() -> counter.add(tx, 1)).handle((_, e) -> e).join();
    assertFails(MISUSE, () -> tessel.atomically(swallow));
    assertEquals(MISUSE, assertInstanceOf(TesselException.class, failure[0].getCause()).kind());
  }

  @Test
  void anInterruptedThreadClosesItsFeed() {
    Feed feed = tessel.feed(null, counter);
    Thread.currentThread().interrupt();
    try {
      feed.close();
    } finally {
      assertTrue(Thread.interrupted());
    }
    assertEquals(MISUSE, assertThrows(TesselException.class, feed::position).kind());
  }
}
