package tessel;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The stored bytes of each record that was read with more or fewer fields than its class has. As a
 * map's key, that very object finds the entry which has those bytes.
 */
final class StoredForms {
  private static final Map<Identity, byte[]> ALL = new ConcurrentHashMap<>();
  private static final ReferenceQueue<Record> COLLECTED = new ReferenceQueue<>();

  private static final class Identity extends WeakReference<Record> {
    private final int hash;

    Identity(Record record, ReferenceQueue<Record> queue) {
      super(record, queue);
      hash = System.identityHashCode(record);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(Object other) {
      return this == other
          || other instanceof Identity it && it.get() instanceof Record record && refersTo(record);
    }
  }

  private StoredForms() {}

  static void note(Record record, byte[] stored) {
    for (Object gone; (gone = COLLECTED.poll()) != null; ) {
      ALL.remove(gone);
    }
    ALL.put(new Identity(record, COLLECTED), stored);
  }

  static boolean hasAny() {
    return !ALL.isEmpty();
  }

  /** Null if it was not read in such a way. */
  static byte[] of(Record record) {
    return ALL.get(new Identity(record, null));
  }
}
