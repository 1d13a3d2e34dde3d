# Puts the tests' Python environment on $PATH. If $TESSEL_BUILD is set, as it is by scripts/test,
# everything has been built and installed already.
. scripts/lib/build.sh
. scripts/lib/tools.sh

[ -n "${TESSEL_BUILD:-}" ] || install_python_tools
PATH="$target/venv/bin:$PATH"

# Installs the package, and builds the programs that its tests run.
prepare() {
    [ -n "${TESSEL_BUILD:-}" ] || install_python_package
    build_shipped
}
