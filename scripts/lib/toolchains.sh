# Finds the toolchains that the clients need, and as root installs those that Debian has.
. scripts/lib/tools.sh

missing() {
    echo "The clients need $1." >&2
    exit 1
}

# Prints the folder of a JDK that has the foreign function API.
find_jdk() {
    on_path=$(dirname "$(dirname "$(readlink -f "$(command -v javac || echo .)")")")
    for home in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/*; do
        [ -x "$home/bin/javac" ] && [ -f "$home/release" ] || continue
        version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$home/release")
        [ "${version:-0}" -ge 22 ] && echo "$home" && return
    done
    return 1
}

# Maven's own use of Unsafe would otherwise print warnings on each run.
maven() {
    MAVEN_OPTS="-XX:+IgnoreUnrecognizedVMOptions --enable-native-access=ALL-UNNAMED \
        -Dsun.misc.unsafe.memory.access=allow ${MAVEN_OPTS:-}" mvn --batch-mode --quiet "$@"
}

command -v go >/dev/null || apt_install golang-go || missing "Go 1.25 or later"
command -v npm >/dev/null || apt_install nodejs npm || missing "Node.js 20 or later, with npm"
command -v mvn >/dev/null || apt_install maven || missing "Maven"
find_jdk >/dev/null || apt_install openjdk-25-jdk-headless || missing "a JDK, 22 or later"
JAVA_HOME=$(find_jdk)
export JAVA_HOME CGO_ENABLED=0
