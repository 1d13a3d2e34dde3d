package tessel;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static tessel.TesselException.Kind.BAD_VALUE;
import static tessel.TesselException.Kind.MISUSE;
import static tessel.TesselException.Kind.OVERFLOW;
import static tessel.TesselException.Kind.WRONG_TYPE;

import java.time.Duration;
import java.util.AbstractCollection;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** What a program's own types and collections may do, and what they may not cost it. */
class TypesTest {
  private final Tessel tessel = Tessel.connect();

  @AfterEach
  void close() {
    tessel.close();
  }

  private void assertFails(TesselException.Kind kind, Body.Statement<RuntimeException> body) {
    assertEquals(kind, assertThrows(TesselException.class, () -> tessel.run(body)).kind());
  }

  @Test
  void aCollectionThatChangesIsGoneThroughOnce() {
    var changing =
        new AbstractCollection<Map.Entry<Long, Long>>() {
          long passes;

          @Override
          public Iterator<Map.Entry<Long, Long>> iterator() {
            return List.of(Map.entry(++passes, passes)).iterator();
          }

          @Override
          public int size() {
            return 1;
          }
        };
    var map = tessel.atomically(tx -> tx.map(Long.class, Long.class));
    tessel.run(tx -> map.insertMany(tx, changing));
    assertEquals(List.of(Map.entry(1L, 1L)), tessel.atomically(map::entries));

    var shrinking =
        new AbstractList<Long>() {
          boolean isEmptied;

          @Override
          public Long get(int index) {
            return 1L;
          }

          @Override
          public Spliterator<Long> spliterator() {
            isEmptied = true;
            return List.of(1L).spliterator();
          }

          @Override
          public int size() {
            return isEmptied ? 0 : 1;
          }
        };
    assertEquals(List.of(Optional.of(1L)), tessel.atomically(tx -> map.getMany(tx, shrinking)));
  }

  record Tag(String name) {
    @Override
    public int hashCode() {
      throw new AssertionError("planted");
    }
  }

  @Test
  void whateverADecoderThrowsLosesNoItem() {
    Object stored = List.of(Map.of("name", "tea"));
    var untyped = tessel.atomically(tx -> tx.queue(Object.class));
    tessel.run(tx -> untyped.push(tx, stored));
    var tags = untyped.as(new TypeOf<TQueue<Set<Tag>>>() {});
    tessel.run(
        tx ->
            assertEquals(
                WRONG_TYPE, assertThrows(TesselException.class, () -> tags.pop(tx)).kind()));
    assertEquals(1, tessel.atomically(tags::size));
    Executable take = () -> tessel.atomically(tx -> tx.takeLater(List.of(tags))).get();
    assertEquals(
        stored,
        assertThrows(UndecodableException.class, take).item().orElseThrow().as(Object.class));

    var jobs = tessel.atomically(tx -> tx.workQueue(Object.class, 1));
    tessel.run(tx -> jobs.put(tx, stored));
    var typed = jobs.as(new TypeOf<TWorkQueue<Set<Tag>>>() {});
    assertFalse(tessel.atomically(tx -> typed.claim(tx, Duration.ofHours(1))).isDecoded());
  }

  @Test
  void aTakenItemThatJavaCannotHoldHasItsBytes() {
    byte[] extension = {(byte) 0xd4, 7, 1};
    var items = tessel.atomically(tx -> tx.queue(Object.class));
    tessel.run(tx -> items.push(tx, Encoder.Encoded.ofBytes(extension)));
    Executable take = () -> tessel.atomically(tx -> tx.takeLater(List.of(items))).get();
    assertArrayEquals(
        extension, assertThrows(UndecodableException.class, take).item().orElseThrow().bytes());
  }

  sealed interface Event {}

  record Paid(long cents) implements Event {}

  enum Closed implements Event {
    NOW
  }

  @Test
  void aWriteThatItsHandleCouldNotReadBackIsRefused() {
    record Order(Optional<List<? extends Event>> events) {}
    record Sorted(TreeSet<String> tags) {}
    Due soon = Due.after(Duration.ZERO);
    for (Event event : List.of(new Paid(5), Closed.NOW)) {
      assertFails(BAD_VALUE, tx -> tx.var(0).as(new TypeOf<TVar<Event>>() {}).write(tx, event));
      assertFails(BAD_VALUE, tx -> tx.emptyMVar(Event.class).put(tx, event));
      assertFails(BAD_VALUE, tx -> tx.queue(Event.class).push(tx, event));
      assertFails(BAD_VALUE, tx -> tx.bag(Event.class).putLater(tx, event, soon));
      assertFails(BAD_VALUE, tx -> tx.boundedBag(Event.class, 1).put(tx, event));
      assertFails(BAD_VALUE, tx -> tx.chan(Event.class).write(tx, event));
      assertFails(BAD_VALUE, tx -> tx.workQueue(Event.class, 1).submit(tx, event, JobOptions.NONE));
      assertFails(BAD_VALUE, tx -> tx.timer().arm(tx, tx.bag(Event.class), event, soon));
      assertFails(BAD_VALUE, tx -> tx.map(Long.class, Event.class).insert(tx, 1L, event));
      assertFails(BAD_VALUE, tx -> tx.var(new Order(Optional.of(List.of(event)))));
      var map = tessel.atomically(tx -> tx.map(Long.class, Event.class));
      assertThrows(
          PartlyLoaded.class, () -> tessel.load(map, Map.of(1L, event).entrySet(), _ -> {}));
      tessel.run(tx -> tx.queue(Object.class).push(tx, new Order(Optional.of(List.of(event)))));
    }
    assertFails(BAD_VALUE, tx -> tx.<Event>var(null).write(tx, new Paid(5)));
    assertFails(BAD_VALUE, tx -> tx.var(new Sorted(new TreeSet<>())));
    assertFails(BAD_VALUE, tx -> tx.queue(TreeMap.class).push(tx, new TreeMap<>()));
    tessel.run(tx -> tx.var(new Order(Optional.of(List.of()))));
  }

  @Test
  void aFirstValueIsNotPutBehindAnInterface() {
    record Logged<T>(T note, Event last) {}
    Event paid = new Paid(5);
    assertFails(BAD_VALUE, tx -> tx.var(paid).as(new TypeOf<TVar<Event>>() {}));
    assertFails(BAD_VALUE, tx -> tx.mvar(paid).as(new TypeOf<TMVar<Optional<Event>>>() {}));
    assertFails(BAD_VALUE, tx -> tx.array(2, paid).as(new TypeOf<TArray<TVar<Event>>>() {}));
    assertFails(BAD_VALUE, tx -> tx.var(Set.of(paid)).as(new TypeOf<TVar<List<Event>>>() {}));
    assertFails(
        BAD_VALUE, tx -> tx.var(new Logged<>(1L, paid)).as(new TypeOf<TVar<Logged<Long>>>() {}));
    assertEquals(
        paid, tessel.atomically(tx -> tx.var(paid).as(new TypeOf<TVar<Paid>>() {}).read(tx)));
    var fields = new TypeOf<TVar<Map<String, Long>>>() {};
    assertEquals(Map.of("cents", 5L), tessel.atomically(tx -> tx.var(paid).as(fields).read(tx)));
  }

  @Test
  void known_issue_aFirstValueIsNotPutBehindAnInterfaceAfterItsCommit() {
    TVar<Event> made = tessel.atomically(tx -> tx.var(new Paid(5)));
    var events = made.as(new TypeOf<TVar<Event>>() {});
    // The commit should have been refused, or else this should give the value.
    assertFails(WRONG_TYPE, events::read);
  }

  sealed interface Place {}

  record Bin(long id) implements Place {}

  record Dock(String id) implements Place {}

  record Aisle(long number) implements Place {}

  record Shelf(int number) implements Place {}

  enum Yard implements Place {
    NORTH
  }

  @Test
  void keysMayBeBehindAnInterfaceUnlessItsCasesAreStoredAlike() {
    var map = tessel.atomically(tx -> tx.map(Place.class, Long.class));
    for (Place key : List.of(new Bin(1), new Dock("1"), Yard.NORTH)) {
      tessel.run(tx -> map.as(new TypeOf<TMap<Object, Long>>() {}).insert(tx, key, 1L));
      assertEquals(Optional.of(1L), tessel.atomically(tx -> map.insert(tx, key, 2L)));
      tessel.run(tx -> map.insertMany(tx, Map.of(key, 3L).entrySet()));
      tessel.load(map, Map.of(key, 4L).entrySet(), _ -> {});
      assertEquals(Optional.of(4L), tessel.atomically(tx -> map.get(tx, key)));
    }
    tessel.run(tx -> map.as(new TypeOf<TMap<Object, Long>>() {}).insert(tx, new Aisle(1), 5L));
    assertFails(BAD_VALUE, tx -> map.insert(tx, new Shelf(1), 6L));
    assertEquals(Optional.of(5L), tessel.atomically(tx -> map.remove(tx, new Aisle(1))));
  }

  @Test
  void known_issue_keysOfAnOpenInterfaceDoNotReplaceEachOther() {
    interface Id {}
    record User(long id) implements Id {}
    record Order(long id) implements Id {}
    var map = tessel.atomically(tx -> tx.map(Id.class, String.class));
    tessel.run(tx -> map.insert(tx, new User(1), "user"));
    // This should be refused, or else replace nothing.
    assertEquals(
        Optional.of("user"), tessel.atomically(tx -> map.insert(tx, new Order(1), "order")));
  }

  @Test
  void anAccessorThatThrowsFailsNoReadButBarsItsRecords() {
    record Sender(String name) {}
    record Parcel(byte[] label, Sender sender, Duration age) {
      @Override
      public byte[] label() {
        return label.clone();
      }
    }
    var stored = new HashMap<String, Object>(Collections.singletonMap("label", null));
    stored.putAll(Map.of("sender", Map.of("name", "Ada", "note", "new"), "age", Duration.ZERO));
    var untyped = tessel.atomically(tx -> tx.queue(Object.class));
    tessel.run(tx -> untyped.push(tx, stored));
    var parcels = untyped.as(new TypeOf<TQueue<Parcel>>() {});
    Sender sender = tessel.atomically(parcels::pop).sender();
    assertEquals(new Sender("Ada"), sender);
    assertFails(MISUSE, tx -> parcels.push(tx, new Parcel(new byte[1], null, null)));
    assertFails(MISUSE, tx -> tx.var(sender));
    tessel.run(tx -> tx.var(Duration.ZERO));
  }

  @Test
  void aSetOfRecordsInAnotherOrderIsNoLoss() {
    record Line(String sku, Optional<String> lot) {}
    record Zone(Set<Integer> aisles) {}
    record Site(Set<Line> lines, Set<Zone> zones) {}
    var lines =
        List.of(
            Map.of("sku", "tea"),
            Map.of("sku", "tea", "lot", "B"),
            Map.of("sku", "tea", "lot", "A"));
    var zones = List.of(Map.of("aisles", List.of(9, 4)), Map.of("aisles", List.of(7, 2)));
    var site =
        tessel
            .atomically(tx -> tx.var(Map.of("lines", lines, "zones", zones)))
            .as(new TypeOf<TVar<Site>>() {});
    Site read = tessel.atomically(site::read);
    tessel.run(tx -> site.write(tx, read));
    assertEquals(read, tessel.atomically(site::read));
  }

  @Test
  void aSetThatIsDeclaredWithAnOrderKeepsIt() {
    record Route(LinkedHashSet<String> stops) {}
    var stops = List.of("c", "a", "b");
    Route read = tessel.atomically(tx -> tx.var(new Route(new LinkedHashSet<>(stops))).read(tx));
    assertEquals(stops, List.copyOf(read.stops()));
  }

  @Test
  void theUsualClassesOfCollectionAreReadBack() {
    record Cart(ArrayList<Long> items, HashSet<Long> tags, HashMap<String, Long> counts) {}
    var cart = new Cart(new ArrayList<>(List.of(1L)), new HashSet<>(Set.of(2L)), new HashMap<>());
    assertEquals(cart, tessel.atomically(tx -> tx.var(cart).read(tx)));
  }

  @Test
  void aSumMustFitTheTypeThatItsHandleDeclares() {
    record Bin(int count) {}
    var counts = new HashMap<>(Map.of("count", Integer.MAX_VALUE));
    var bins =
        tessel
            .atomically(tx -> tx.recordMap(String.class, Object.class, List.of("count")))
            .as(new TypeOf<TRecordMap<String, HashMap<String, Integer>>>() {});
    tessel.run(tx -> bins.insert(tx, "tea", counts));
    assertFails(OVERFLOW, tx -> bins.add(tx, "tea", "count", 1));
    var optional = bins.as(new TypeOf<TRecordMap<String, Optional<Bin>>>() {});
    assertFails(OVERFLOW, tx -> optional.add(tx, "tea", "count", 1));
    var bin = tessel.atomically(tx -> tx.var(new Bin(Integer.MAX_VALUE)));
    Guard any = new Guard(0, Long.MAX_VALUE);
    assertFails(OVERFLOW, tx -> bin.addToFieldLater(tx, List.of("count"), Long.class, 1, any));
  }
}
