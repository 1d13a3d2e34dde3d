package tessel;

/** Where a job of a {@link TWorkQueue} is in its life. */
public enum JobState {
  /** It waits for a worker, or for room in its group. */
  READY,
  /** It is not yet due, has been put off, or is backing off. */
  DELAYED,
  /** A worker has claimed it. */
  LEASED,
  /** It has had all its tries. */
  DEAD,
  /** It has been finished or cancelled, and its id is still remembered. */
  ENDED
}
