package tessel;

import java.time.Duration;

/**
 * How many jobs a {@link TWorkQueue} has in each {@link JobState}, and for how long the oldest
 * ready job has been ready, to within a second.
 */
public record JobCounts(long ready, long delayed, long leased, long dead, Duration oldest) {}
