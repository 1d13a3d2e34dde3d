package tessel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tessel.TesselException.Kind.MISUSE;
import static tessel.TesselException.Kind.OVERFLOW;
import static tessel.TesselException.Kind.WRONG_TYPE;

import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** A value keeps what it holds, by whichever route it is read and written. */
class ValuesTest {
  private static final Object NEWER = Map.of("count", 1, "note", "new");

  private final Tessel tessel = Tessel.connect();

  @AfterEach
  void close() {
    tessel.close();
  }

  private static void assertFails(TesselException.Kind kind, Executable call) {
    assertEquals(kind, assertThrows(TesselException.class, call).kind());
  }

  @Test
  void theErrorForAnItemOfTheWrongTypeHasThatItem() {
    var texts = tessel.atomically(tx -> tx.bag(String.class));
    tessel.run(tx -> texts.put(tx, "tea"));
    var numbers = texts.as(new TypeOf<TBag<Long>>() {});
    Executable take = () -> tessel.atomically(tx -> tx.takeLater(List.of(numbers))).get();
    var failure = assertThrows(UndecodableException.class, take);
    assertEquals("tea", failure.item().orElseThrow().as(String.class));
  }

  @Test
  void aCounterFieldStaysWithinItsType() {
    record Bin(int count) {}
    var bins = tessel.atomically(tx -> tx.recordMap(String.class, Bin.class, List.of("count")));
    tessel.run(tx -> bins.insert(tx, "tea", new Bin(Integer.MAX_VALUE - 1)));
    tessel.run(tx -> bins.add(tx, "tea", "count", 1));
    assertFails(
        TesselException.Kind.OVERFLOW, () -> tessel.run(tx -> bins.add(tx, "tea", "count", 1)));
  }

  @Test
  void soDoesAGenericFieldAndAnOptionalSum() {
    record Bin<N>(N count) {}
    var bins =
        tessel
            .atomically(tx -> tx.recordMap(String.class, Object.class, List.of("count")))
            .as(new TypeOf<TRecordMap<String, Bin<Integer>>>() {});
    tessel.run(tx -> bins.insert(tx, "tea", new Bin<>(Integer.MAX_VALUE)));
    assertFails(OVERFLOW, () -> tessel.run(tx -> bins.add(tx, "tea", "count", 1)));
    var sum =
        tessel
            .atomically(tx -> tx.var(Integer.MAX_VALUE))
            .as(new TypeOf<TVar<Optional<Integer>>>() {});
    assertFails(
        OVERFLOW, () -> tessel.run(tx -> sum.addLater(tx, 1, new Guard(0, Long.MAX_VALUE))));
  }

  @Test
  void aSnapshotThatCannotEndCleanlyKeepsADoubt() {
    Body<Object, InDoubtException> read =
        _ -> {
          tessel.close();
          throw new InDoubtException("id");
        };
    assertThrows(InDoubtException.class, () -> tessel.snapshot(read));
  }

  @Test
  void aKeyThatWouldMissItsEntryIsListedOnceItIsConverted() {
    record Bin(int aisle, Optional<String> site) {}
    TMap<Object, Integer> stored = tessel.atomically(tx -> tx.map(Object.class, Integer.class));
    try (Feed feed = tessel.feed(null, stored)) {
      tessel.run(tx -> stored.insert(tx, Map.of("aisle", 1), 10));
      Change change = feed.next().getFirst().changes().getFirst();
      assertFails(WRONG_TYPE, () -> change.key(Bin.class));
      assertEquals(Map.of("aisle", 1L), change.key(Map.class));
    }
    var stock = stored.as(new TypeOf<TMap<Bin, Integer>>() {});
    assertFails(WRONG_TYPE, () -> tessel.atomically(stock::entries));
    Bin key = new Bin(1, Optional.empty());
    tessel.run(tx -> stock.insert(tx, key, stored.remove(tx, Map.of("aisle", 1)).orElseThrow()));
    assertEquals(List.of(Map.entry(key, 10)), tessel.atomically(stock::entries));
  }

  @Test
  void anIndexOrACounterOnAFieldThatTheTypeLacksIsRefused() {
    record Bin(int aisle, @Field("place") String site) {}
    for (Schema schema : List.of(new Schema().index("by", "site"), new Schema().counter("site"))) {
      assertFails(MISUSE, () -> tessel.run(tx -> tx.orderedMap(Long.class, Bin.class, schema)));
      tessel.run(tx -> tx.orderedMap(Long.class, Object.class, schema));
    }
    assertFails(MISUSE, () -> tessel.run(tx -> tx.recordMap(Long.class, Bin.class, List.of("n"))));
    tessel.run(tx -> tx.orderedMap(Long.class, Bin.class, new Schema().index("by", "place")));
  }

  @Test
  void aLoadKeepsUnknownFields() {
    record Older(int count) {}
    TMap<String, Object> stored = tessel.atomically(tx -> tx.map(String.class, Object.class));
    tessel.run(tx -> stored.insert(tx, "tea", NEWER));
    tessel.run(tx -> stored.insert(tx, "jam", "of another type"));
    var map = stored.as(new TypeOf<TMap<String, Older>>() {});
    for (int count = 0; count < 2; count++) {
      assertEquals(1, tessel.load(map, Map.of("jam", new Older(count)).entrySet(), _ -> {}));
    }
    Executable load = () -> tessel.load(map, Map.of("tea", new Older(2)).entrySet(), _ -> {});
    var cause = (TesselException) assertThrows(PartlyLoaded.class, load).getCause();
    assertEquals(MISUSE, cause.kind());
  }

  @Test
  void anIteratorMayRefillOneRowAndItsFailureSaysHowFarTheLoadGot() {
    var rows = tessel.atomically(tx -> tx.map(Long.class, Object.class));
    List<Long> row = Arrays.asList(0L);
    var refilled =
        LongStream.range(0, 100)
            .mapToObj(
                number -> {
                  row.set(0, Objects.checkIndex(number, 99));
                  return Map.<Long, Object>entry(number, row);
                });
    var failure =
        assertThrows(
            IndexOutOfBoundsException.class, () -> tessel.load(rows, refilled::iterator, _ -> {}));
    var stored = tessel.atomically(rows::entries);
    assertEquals(64, stored.size());
    assertEquals(64, ((PartlyLoaded) failure.getSuppressed()[0]).loaded());
    stored.forEach(it -> assertEquals(List.of(it.getKey()), it.getValue()));
  }

  @Test
  void anEntryOfALoadKeepsAVariableWhoseHandleIsThenClosed() {
    TCounter counter = tessel.atomically(tx -> tx.counter(7));
    Encoder.Encoded entry = Encoder.Encoded.of(List.of(counter));
    counter.close();
    assertEquals(7, tessel.atomically(((TCounter) entry.handles().getFirst())::get));
  }

  /** Reads {@code stored} as a type, and gives the refusal of a later write of that, if any. */
  private <T> Optional<String> refusal(Object stored, TypeOf<TVar<T>> type) {
    var variable = tessel.atomically(tx -> tx.var(0)).as(new TypeOf<TVar<Object>>() {});
    tessel.run(tx -> variable.write(tx, stored));
    T read = tessel.atomically(variable.as(type)::read);
    try {
      tessel.run(tx -> tx.var(List.of(read)));
      return Optional.empty();
    } catch (TesselException e) {
      assertEquals(MISUSE, e.kind());
      return Optional.of(e.getMessage());
    }
  }

  @Test
  void aRefusalNamesTheFieldAndTheComponentToAdd() {
    record Older(int count) {}
    record Keeping(int count, @Field(Field.UNKNOWN) Map<String, Object> unknown) {}
    String why = refusal(NEWER, new TypeOf<TVar<Older>>() {}).orElseThrow();
    assertTrue(why.contains("\"note\"") && why.contains("@Field(Field.UNKNOWN) Map"), why);
    assertEquals(Optional.empty(), refusal(NEWER, new TypeOf<TVar<Keeping>>() {}));
  }

  @Test
  void aClassThatHasRoundedAFloatIsNotWritten() {
    record Label(float size) {}
    record Parcel(Label label, List<Float> weights) {}
    var type = new TypeOf<TVar<Parcel>>() {};
    for (Object weight : List.of(0.5, 0.1f, Double.NaN, 7, 0.1)) {
      var why = refusal(Map.of("label", new Label(0.1f), "weights", List.of(weight)), type);
      assertEquals(weight.equals(0.1), why.isPresent());
      why.ifPresent(it -> assertTrue(it.contains("\"weights\"") && it.contains("double"), it));
    }
    assertEquals(Optional.empty(), refusal(0.1f, new TypeOf<TVar<Float>>() {}));
    assertTrue(refusal(0.1, new TypeOf<TVar<Float>>() {}).isPresent());
    assertEquals(Optional.empty(), refusal(new Label(0.1f), new TypeOf<TVar<Label>>() {}));
  }

  @Test
  void aRecordFromTheFeedKeepsUnknownFields() {
    record Older(int count) {}
    var stored = tessel.atomically(tx -> tx.var(0)).as(new TypeOf<TVar<Object>>() {});
    try (Feed feed = tessel.feed(null, stored)) {
      tessel.run(tx -> stored.write(tx, NEWER));
      Older read = feed.next().getFirst().changes().getFirst().value(Older.class);
      var typed = stored.as(new TypeOf<TVar<Older>>() {});
      assertFails(MISUSE, () -> tessel.run(tx -> typed.write(tx, new Older(read.count + 1))));
    }
  }

  @Test
  void aMapKeepsItsTypesWhenItIsReadAsASupertype() {
    var days = tessel.atomically(tx -> tx.orderedMap(String.class, DayOfWeek.class, new Schema()));
    tessel.run(tx -> days.insert(tx, "first", DayOfWeek.MONDAY));
    var map = days.as(new TypeOf<TMap<String, DayOfWeek>>() {});
    assertEquals(DayOfWeek.MONDAY, tessel.atomically(tx -> map.waitFor(tx, "first")));
  }

  @Test
  void anIndexSortsADecimalByValue() {
    record Offer(BigDecimal price) {}
    Schema schema = new Schema().index("price", "price");
    var offers = tessel.atomically(tx -> tx.orderedMap(String.class, Offer.class, schema));
    for (String price : List.of("10", "9.5")) {
      tessel.run(tx -> offers.insert(tx, price, new Offer(new BigDecimal(price))));
    }
    var found = tessel.atomically(tx -> offers.range(tx, Range.by("price").before(BigDecimal.TEN)));
    assertEquals(List.of("9.5"), found.stream().map(Map.Entry::getKey).toList());
  }

  @Test
  void aListWithRepeatsIsNoSet() {
    var list = tessel.atomically(tx -> tx.var(List.of(3, 1, 1)));
    var set = list.as(new TypeOf<TVar<Set<Integer>>>() {});
    assertFails(WRONG_TYPE, () -> tessel.atomically(set::read));
  }
}
