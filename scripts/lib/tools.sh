# Installs the tools that the tests use. What Debian provides is installed only as root.
target="${CARGO_TARGET_DIR:-$PWD/target}"

apt_install() {
    [ "$(id -u)" = 0 ] && command -v apt-get >/dev/null && apt-get update --quiet &&
        DEBIAN_FRONTEND=noninteractive apt-get install -y --quiet --no-install-recommends "$@"
}

# Installs the Debian package $2 if the program $1 is missing. Without it, some test is skipped.
want() {
    command -v "$1" >/dev/null || apt_install "$2" || true
}

# Makes the Python environment target/$1, and installs the requirements in the files that follow.
make_venv() {
    venv="$target/$1" && shift
    python3 -c 'import ensurepip' 2>/dev/null || apt_install python3 python3-venv
    [ -x "$venv/bin/pip" ] || python3 -m venv "$venv"
    "$venv/bin/pip" install --quiet --disable-pip-version-check $(printf ' -r %s' "$@")
}

install_rust_tools() {
    cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
    cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
}

install_python_tools() {
    make_venv venv python/tests/requirements.txt clients/conformance/requirements.txt
}

# The same install as a user's, but in the profile that is quicker to build, and without the programs.
install_python_package() {
    CARGO_TARGET_DIR="$target/python" MATURIN_PEP517_ARGS="--locked --profile dev" TESSEL_PROGRAMS= \
        "$target/venv/bin/pip" install --quiet --disable-pip-version-check ./python
}

install_deploy_tools() {
    make_venv deploy-tools lab/checkers/deploy/requirements.txt
    want zsh zsh
    want fish fish
    # Prometheus is only unpacked, since to install it would start a server.
    command -v promtool >/dev/null || [ -x "$venv/usr/bin/promtool" ] || {
        apt_install && (cd "$venv" && apt-get download prometheus && dpkg -x prometheus_*.deb .)
    } || true
}

# conda-forge has it built. Without a client for that, it is compiled.
cargo_deny() {
    version=0.19.0
    folder="$target/cargo-deny-$version"
    [ -x "$folder/bin/cargo-deny" ] ||
        micromamba create --quiet --yes --prefix "$folder" -c conda-forge "cargo-deny=$version" ||
        cargo install --quiet --locked --debug --root "$folder" "cargo-deny@$version"
    "$folder/bin/cargo-deny" "$@"
}
