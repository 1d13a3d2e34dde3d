package tessel;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The stored bytes of each record that was read with more or fewer fields than its class has. As a
 * map's key, that very object finds the entry which has those bytes, unless the program has since
 * changed a list or the like inside it.
 */
final class StoredForms {
  private static final Map<Identity, Forms> ALL = new ConcurrentHashMap<>();
  private static final ReferenceQueue<Record> COLLECTED = new ReferenceQueue<>();

  /** What a record was read from, and how it would itself have been stored at that time. */
  private record Forms(byte[] stored, byte[] own) {}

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
    try {
      ALL.put(new Identity(record, COLLECTED), new Forms(stored, Encoder.request(record)));
    } catch (RuntimeException _) {
      // A record that cannot be stored is no key.
    }
  }

  static boolean hasAny() {
    return !ALL.isEmpty();
  }

  /** Null if it was not read in such a way, or has been changed. */
  static byte[] of(Record record) {
    Forms forms = ALL.get(new Identity(record, null));
    return forms != null && Arrays.equals(forms.own, Encoder.request(record)) ? forms.stored : null;
  }
}
