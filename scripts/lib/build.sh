# The builds that the tests use. Each configuration has a folder of its own, so that they can be
# made side by side, and so that none replaces another's programs.
target="${CARGO_TARGET_DIR:-$PWD/target}"

# The last release, from which a rolling upgrade must work.
RELEASED=0baedef0

# The packages that have the feature `sabotage`, or ask for it. Cargo gives every package of one
# build the same features, so these are built apart from what ships.
sabotaged_packages() {
    for manifest in $(grep -l sabotage crates/*/Cargo.toml crates/*/*/Cargo.toml lab/*/Cargo.toml); do
        sed -n "0,/^name = /s/^name = \"\(.*\)\"/$1 \1/p" "$manifest"
    done
}

cargo_for_tests() {
    RUSTC_WRAPPER="${RUSTC_WRAPPER:-$PWD/scripts/lib/rustc}" cargo "$@"
}

# Each of these runs a Cargo command on its set of packages. To name fewer packages would change
# their features, and compile them all again.
shipped() {
    verb=$1 && shift
    cargo_for_tests "$verb" --locked --workspace --exclude tessel-python $(sabotaged_packages --exclude) "$@"
}

sabotaged() {
    verb=$1 && shift
    cargo_for_tests "$verb" --locked --target-dir "$target/sabotage" $(sabotaged_packages --package) "$@"
}

# The simulator's modes, each of which has a flag.
MODES="reshape random-scheduler restore sponsors timers stops twins links hand-backs deferred kinds full five
    pairs snapshots trees grow feed guesses spreads machines splits"

seeds_in() {
    folder=$1 verb=$2 && shift 2
    cargo "$verb" --locked --target-dir "$target/$folder" --target host-tuple --profile seeds --package tessel-sim "$@"
}

# The simulator's long runs. Its build is guided by a profile of a few seeds, if the tool for that can be had.
seeds() (
    . scripts/lib/pgo.sh
    profdata=$(find_profdata) || { seeds_in seeds "$@"; exit; }
    export CARGO_PROFILE_SEEDS_LTO=thin CARGO_PROFILE_SEEDS_CODEGEN_UNITS=16 CARGO_PROFILE_SEEDS_DEBUG=0
    work=$(realpath -m "$target/seeds-training") && trainee=$work/$host/seeds/tessel-sim
    RUSTFLAGS="${RUSTFLAGS:-} -Cprofile-generate" seeds_in seeds-training build --quiet
    if ! [ "$work/seeds.profdata" -nt "$trainee" ]; then
        rm -rf "$work/counts"
        for mode in '' $MODES; do
            LLVM_PROFILE_FILE="$work/counts/%p.profraw" RAYON_NUM_THREADS=1 \
                "$trainee" --seeds 8 ${mode:+--$mode} >/dev/null &
        done
        wait
        "$profdata" merge --output "$work/seeds.profdata" "$work/counts"
    fi
    RUSTFLAGS="${RUSTFLAGS:-} -Cprofile-use=$work/seeds.profdata" seeds_in seeds "$@"
)

# Sets $TESSEL_BUILD to the folder of the shipped programs. If it is set, they are built already.
build_shipped() {
    [ -n "${TESSEL_BUILD:-}" ] || shipped build --all-targets --quiet
    export TESSEL_BUILD="${TESSEL_BUILD:-$target/debug}"
}

# The other side of an upgrade. An unoptimised node needs most of a core for that test's light load, so it
# falls behind whenever it loses a part of one (journal/bugs/upgrade-test-starved-its-nodes.md).
build_other_side() {
    CARGO_INCREMENTAL=0 CARGO_PROFILE_DEV_DEBUG=0 CARGO_PROFILE_DEV_OPT_LEVEL=1 \
        cargo build --quiet --locked --target-dir "$@"
}

# These sources, with the format in crates/tessel-wire/src/next.rs switched on.
build_next() {
    RUSTFLAGS="${RUSTFLAGS:-} --cfg next_format -D warnings" build_other_side "$target/next"
}

build_released() {
    if ! git cat-file -e "$RELEASED^{commit}" 2>/dev/null; then
        echo "The last release is built from commit $RELEASED, which this checkout lacks." >&2
        echo "Use a full clone, or run: git fetch --unshallow" >&2
        return 1
    fi
    mkdir -p "$target/released/source"
    git archive "$RELEASED" | tar --extract --directory "$target/released/source"
    TESSEL_COMMIT=$RELEASED build_other_side "$target/released" \
        --manifest-path "$target/released/source/Cargo.toml"
}

clippy() {
    cargo clippy --quiet --target-dir "$target/clippy" --workspace --all-targets --locked -- -D warnings
    # A program that only connects builds without the server.
    cargo clippy --quiet --target-dir "$target/clippy" --package tessel --no-default-features --locked -- -D warnings
}
