"""Short runs of each of the simulator's modes."""

MODES = "reshape random-scheduler restore sponsors timers stops twins links hand-backs deferred"
MODES += " kinds full five pairs snapshots trees grow feed guesses spreads"


def in_each_mode(command: str) -> str:
    """A shell loop that runs `command` with each mode's flag in `$mode`."""
    return f"for mode in '' {' '.join('--' + it for it in MODES.split())}; do {command}; done"


#: Two builds must give the same histories. Their code and constants are at different addresses, and
#: only the first runs every seed on a thread that has run all the earlier ones.
SAME_HISTORIES = in_each_mode("""
    one=$(RAYON_NUM_THREADS=1 "$target/seeds/seeds/tessel-sim" --seeds 30 $mode | grep digest)
    other=$(RAYON_NUM_THREADS=30 "$target/sabotage/debug/tessel-sim" --seeds 30 $mode | grep digest)
    [ "$one" = "$other" ] || { echo "The seeds of '$mode' ran differently: $one $other"; exit 1; }""")
