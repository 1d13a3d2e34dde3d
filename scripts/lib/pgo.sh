# Profile-guided optimisation (PGO). The two builds must differ only in these flags, or the compiler
# will not recognise the functions in the profile. See journal/pgo.md.
host=$(rustc --print host-tuple)

# Prints the path of the llvm-profdata that matches the compiler, and installs it if it is missing.
find_profdata() {
    profdata=${LLVM_PROFDATA:-$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata}
    [ -x "$profdata" ] || rustup component add llvm-tools >&2 || {
        llvm=$(rustc --version --verbose | sed -n 's/^LLVM version: //p')
        profdata=$target/llvm-$llvm/bin/llvm-profdata
        [ -x "$profdata" ] ||
            micromamba create --quiet --yes --prefix "$target/llvm-$llvm" -c conda-forge "llvm-tools=$llvm" >&2
    } || {
        echo "PGO needs the llvm-profdata of LLVM $llvm. Set \$LLVM_PROFDATA to its path." >&2
        return 1
    }
    echo "$profdata"
}

# Runs a build whose programs count what they run. The counts go straight to a mapped file, so that a
# process which is killed loses none. Such files have no room for profiles of values.
instrumented() {
    RUSTFLAGS="${RUSTFLAGS:-} -Cprofile-generate -Cllvm-args=-runtime-counter-relocation -Cllvm-args=-disable-vp" \
        CARGO_BUILD_TARGET=$host "$@"
}

# Runs the command that follows $1, and adds its programs' counts to the folder $1.
counting() {
    counts=$1 && shift
    LLVM_PROFILE_FILE="$counts/%8m%c.profraw" "$@"
}

# Runs the build that follows $1, guided by the profile $1.
guided() {
    guide=$1 && shift
    RUSTFLAGS="${RUSTFLAGS:-} -Cprofile-use=$guide -Cllvm-args=-disable-vp" CARGO_BUILD_TARGET=$host "$@"
}
