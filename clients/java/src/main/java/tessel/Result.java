package tessel;

import java.lang.ref.Reference;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** What one operation of a committed transaction gave, of whatever type. See {@link Later}. */
public final class Result {
  final long number;
  final String jobId;
  private final byte[] item;
  private final long tries;

  /** They keep the item's variables until it is decoded. A claim's lease is the first. */
  private final List<?> handles;

  private Result(List<?> parts) {
    number = (Long) parts.get(0);
    item = (byte[]) parts.get(1);
    tries = (Long) parts.get(2);
    handles = (List<?>) parts.get(3);
    jobId = (String) parts.get(4);
  }

  /** {@code reply} is the native library's {@code [results, cluster, hold]}. */
  static List<Result> listOf(List<?> reply) {
    if ((Long) reply.get(2) != 0) {
      Native.askProcess(Object.class, "release", reply.get(2));
    }
    List<Result> results = new ArrayList<>();
    for (Object parts : (List<?>) reply.get(0)) {
      results.add(new Result((List<?>) parts));
    }
    return results;
  }

  /** The item, job or sum. One of another type throws {@link UndecodableException}. */
  public <T> T as(Class<T> type) {
    return itemAs(type);
  }

  /** As {@link #as(Class)}, for a generic type. */
  public <T> T as(TypeOf<T> type) {
    return itemAs(type.type);
  }

  /** The item, job or sum as MessagePack, for a value that Java cannot hold. */
  public byte[] bytes() {
    // The item is a reply, which starts with a byte for its array and one for nil.
    return Arrays.copyOfRange(item, 2, item.length);
  }

  /** Its lease, if it is a claimed job. */
  public Optional<Lease> lease() {
    return tries == 0 ? Optional.empty() : Optional.of((Lease) handles.getFirst());
  }

  /** How many times its job has been claimed, or zero if it is not a claimed job. */
  public long tries() {
    return tries;
  }

  <T> T itemAs(Type type) {
    try {
      return decode(type);
    } catch (TesselException failure) {
      throw new UndecodableException(failure, this);
    }
  }

  <T> T decode(Type type) {
    try {
      return Decoder.reply(item, type);
    } finally {
      Reference.reachabilityFence(this);
    }
  }
}
