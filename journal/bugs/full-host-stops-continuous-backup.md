# A full host stopped a continuous backup

**Found by** an outside test of limits. A backup that fell behind during a shortage took no new base until the shortage ended.

**Cause.** It dropped its consumer, and making the consumer's variable again was growth. Reopening any consumer for the 128th time was growth too, by one byte.

**Fix.** The backup subscribes again, and rewrites the variable that it has. A new consumer counts its openings from 65,536, so the count keeps its size.

**Cost.** None. A backup into a new folder still needs room for its variable.

**Test.** `test_a_continuous_backup_takes_a_new_base_on_a_full_host` in `python/tests/test_room.py`.
