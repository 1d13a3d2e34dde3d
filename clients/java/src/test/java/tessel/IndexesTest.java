package tessel;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An index answers as a filter of the typed records would. Only an Optional may be missing. */
class IndexesTest {
  record Shop(Optional<Long> floor, Optional<BigDecimal> price, Optional<String> code) {}

  private final Tessel tessel = Tessel.connect();

  @AfterEach
  void close() {
    tessel.close();
  }

  @Test
  void anIndexAgreesWithTheTypedRecords() {
    for (boolean isAdded : List.of(false, true)) {
      check(isAdded, "floor", Shop::floor, 2, null, 0);
      check(isAdded, "price", Shop::price, "10", null, "9.5", "-100");
      check(isAdded, "code", Shop::code, "9.5", null, "10");
    }
  }

  @Test
  void aFormerDecimalIsIndexedAsTextUnlessItWasDeclaredANumber() {
    record Offer(String price) {}
    for (var it : Map.of("10", new Schema(), "9.5", new Schema().number("price")).entrySet()) {
      var offers =
          tessel
              .atomically(tx -> tx.orderedMap(Integer.class, Shop.class, it.getValue()))
              .as(new TypeOf<TOrderedMap<Integer, Offer>>() {});
      tessel.load(offers, Map.of(1, new Offer("9.5"), 2, new Offer("10")).entrySet(), _ -> {});
      tessel.alter(offers, new Alteration().addIndex("it", "price"));
      var found = tessel.atomically(tx -> offers.range(tx, Range.by("it")));
      assertEquals(it.getKey(), found.getFirst().getValue().price());
    }
  }

  private <T extends Comparable<T>> void check(
      boolean isAdded, String name, Function<Shop, Optional<T>> field, Object... stored) {
    Schema schema = isAdded ? new Schema() : new Schema().index("it", name);
    var shops = tessel.atomically(tx -> tx.orderedMap(Integer.class, Shop.class, schema));
    var plain = shops.as(new TypeOf<TOrderedMap<Integer, Object>>() {});
    Map<Integer, Object> records = new HashMap<>(Map.of(9, Map.of()));
    Arrays.stream(stored)
        .forEach(it -> records.put(records.size(), Collections.singletonMap(name, it)));
    tessel.run(tx -> plain.insertMany(tx, records.entrySet()));
    assertEquals(isAdded, tessel.alter(shops, new Alteration().addIndex("it", name)));
    Comparator<Map.Entry<Integer, Shop>> order =
        Comparator.comparing(
            it -> field.apply(it.getValue()).orElse(null),
            Comparator.nullsFirst(Comparator.<T>naturalOrder()));
    var all = tessel.atomically(tx -> shops.range(tx, Range.all()));
    assertEquals(
        all.stream().sorted(order).toList(),
        tessel.atomically(tx -> shops.range(tx, Range.by("it"))));
  }
}
