# Makes a Python environment under target/, with the tools that the tests use, and puts it on $PATH.
target="${CARGO_TARGET_DIR:-$PWD/target}"

if ! python3 -c 'import ensurepip' 2>/dev/null && [ "$(id -u)" = 0 ] && command -v apt-get >/dev/null
then
    apt-get update && apt-get install -y python3 python3-venv
fi
[ -x "$target/venv/bin/pip" ] || python3 -m venv "$target/venv"
PATH="$target/venv/bin:$PATH"
pip install --quiet --disable-pip-version-check --requirement python/tests/requirements.txt

# The same install as a user's, but in the profile that is quicker to build.
install_python_package() {
    MATURIN_PEP517_ARGS="--locked --profile dev" pip install --quiet --disable-pip-version-check ./python
}
