package tessel;

import java.util.Arrays;
import java.util.Locale;

/** The call applied nothing, and never will. It is always safe to make it again. */
public final class TesselException extends RuntimeException {
  /** What went wrong. */
  public enum Kind {
    /** No node answers, or a host that the transaction needs has no leader. */
    UNREACHABLE,
    /** The time ran out before a commit was sent. */
    TIMEOUT,
    /** The thread was interrupted before a commit was sent. It is still marked as interrupted. */
    CANCELLED,
    /** The connection has been closed. */
    CLOSED,
    /** There is no such name, export or variable. */
    NOT_FOUND,
    /** Another variable is registered under the name. */
    NAME_TAKEN,
    /** A value is over 1 MiB, or a transaction is over 8 MiB. */
    TOO_LARGE,
    /** A value cannot be stored. */
    BAD_VALUE,
    /** A variable is of another kind, or holds another type, than it was used as. */
    WRONG_TYPE,
    /** A counter would pass {@link Long#MAX_VALUE}. */
    OVERFLOW,
    /** A lease has run out or been ended, so its job may be another worker's by now. */
    LEASE_LOST,
    /** A node is nearly out of disk or memory, and the transaction would store more. */
    FULL,
    /** A snapshot has passed its lifetime or a limit, or has lost a node. Take another. */
    SNAPSHOT_LOST,
    /** A consumer of the feed has fallen too far behind, or has been taken over or dropped. */
    FEED_LOST,
    /** The program made a mistake, such as a nested transaction or a retry that read nothing. */
    MISUSE,
    /** A folder of certificates cannot be used. */
    FOLDER
  }

  private final Kind kind;

  TesselException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  /** What went wrong. */
  public Kind kind() {
    return kind;
  }

  /** The exception for an error reply of the native library. A retry is thrown, not returned. */
  static RuntimeException of(String kind, String message) {
    return switch (kind) {
      case "Retry" -> throw Retry.INSTANCE;
      case "InDoubt" -> new InDoubtException(message);
      case "Forgotten" -> new ForgottenException(message);
      case "PartlyLoaded", "PartlyAltered" -> {
        String[] lines = message.split("\n", 2);
        String[] words = lines[0].split(" ");
        RuntimeException cause = of(words[0], lines[1]);
        String[] inDoubt = Arrays.copyOfRange(words, 1, words.length);
        yield kind.equals("PartlyLoaded")
            ? new PartlyLoaded(0, cause, inDoubt)
            : new PartlyAltered(cause, inDoubt);
      }
      case "Internal" -> new IllegalStateException(message);
      default -> {
        String constant = kind.replaceAll("(?<=.)(?=[A-Z])", "_").toUpperCase(Locale.ROOT);
        yield new TesselException(Kind.valueOf(constant), message);
      }
    };
  }
}
