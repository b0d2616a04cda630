#!/usr/bin/env bash
# Builds the WebAssembly modules that are stale. They are committed, so that nobody needs a second
# toolchain until they change the Rust in one.
#
#   tools/wasm.sh [CRATE...]           build
#   tools/wasm.sh --check [CRATE...]   fail if a module is stale; needs only the usual toolchain
#
# A module is a `cdylib` crate of the workspace that uses wasm-bindgen, and has in its Cargo.toml:
#
#   [package.metadata.wasm]
#   out = "apps/web/wasm"   # a folder of its own, from the repository's root
#   opt-level = "z"         # or "3"
set -euo pipefail

CONDA_RUST=1.96.0
TARGET=wasm32-unknown-unknown

cd "$(dirname "$0")/.."
root=$(pwd -P)
cache=${XDG_CACHE_HOME:-$HOME/.cache}/veilpay

# One line for each module: its crate, folder and optimization level.
modules() {
    cargo metadata --no-deps --format-version 1 | python3 -c '
import json, sys
for package in json.load(sys.stdin)["packages"]:
    if wasm := (package["metadata"] or {}).get("wasm"):
        print(package["name"], wasm["out"], wasm["opt-level"])'
}

# The crates that go into a module, with their locked versions and features.
dependencies() {
    cargo tree --locked -p "$1" --target $TARGET -e normal,build --prefix none --format '{p} {f}' |
        sed -e 's/ (\*)$//' -e "s|($root/|(./|" | LC_ALL=C sort -u
}

# Covers what a module is made from, and the module itself, so that a merge cannot pair one side's
# module with the other's stamp. Nothing else in Cargo.lock counts.
stamp() {
    local crate=$1 out=$2 crates
    crates=$(dependencies "$crate") || exit
    {
        echo "$crates"
        {
            echo tools/wasm.sh
            for folder in $(sed -n 's|.*(\./\([^)]*\)).*|\1|p' <<<"$crates"); do
                find "$folder/Cargo.toml" "$folder/src" -type f ! -name '.*' ! -name tests.rs
                grep -rhoE 'contracts/artifacts/[A-Za-z0-9.]+' "$folder/src" || true
            done
            [[ ! -d $out ]] || find "$out" -type f -name 'module*'
        } | LC_ALL=C sort -u | git hash-object --stdin-paths
    } | git hash-object --stdin
}

# Prints the folder of a cargo and rustc that can build for the target.
toolchain() {
    local sysroot
    sysroot=$(rustc --print sysroot)
    if [[ ! -d $sysroot/lib/rustlib/$TARGET ]]; then
        sysroot=$cache/rust-$CONDA_RUST
        if [[ ! -d $sysroot/lib/rustlib/$TARGET ]]; then
            command -v micromamba >/dev/null ||
                { echo "Run \`rustup target add $TARGET\`, or install micromamba." >&2; exit 1; }
            echo "Installing Rust $CONDA_RUST for WebAssembly into $sysroot" >&2
            micromamba create -q -y -p "$sysroot" -c conda-forge --no-deps rust=$CONDA_RUST \
                rust-std-{$TARGET,"$(rustc --print host-tuple)"}=$CONDA_RUST >&2 || exit
        fi
    fi
    echo "$sysroot/bin"
}

# Prints the path of the wasm-bindgen program, whose version must be that of the library.
bindgen() {
    local version home
    version=$(dependencies "$1" | sed -n 's/^wasm-bindgen v\([^ ]*\).*/\1/p')
    home=$cache/wasm-bindgen-$version
    [[ -x $home/bin/wasm-bindgen ]] ||
        cargo install wasm-bindgen-cli --version "$version" --locked --debug --bin wasm-bindgen --root "$home" >&2 || exit
    echo "$home/bin/wasm-bindgen"
}

build() {
    local crate=$1 out=$2 level=$3 bin program
    bin=$(toolchain)
    program=$(bindgen "$crate")
    # Panic messages name source files, and must not name the builder's folders.
    RUSTFLAGS="--remap-path-prefix=$root=. $(printf -- '--remap-path-prefix=%s=crates ' "${CARGO_HOME:-$HOME/.cargo}"/registry/src/*)" \
        RUSTC=$bin/rustc CARGO_PROFILE_RELEASE_OPT_LEVEL=$level CARGO_PROFILE_RELEASE_LTO=true \
        CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 CARGO_PROFILE_RELEASE_DEBUG=false \
        "$bin/cargo" build --locked --release --lib -p "$crate" --target $TARGET --target-dir target/wasm
    "$program" "target/wasm/$TARGET/release/${crate//-/_}.wasm" --target web --out-dir "$out" \
        --out-name module --remove-name-section --remove-producers-section
    rm "$out/module_bg.wasm.d.ts"
    stamp "$crate" "$out" >"$out/stamp"
    echo "Built $out/module_bg.wasm: $(wc -c <"$out/module_bg.wasm") bytes"
}

check=false
[[ ${1:-} != --check ]] || { check=true; shift; }
status=0
list=$(modules)
while read -r -u 3 crate out level; do
    [[ -n $crate && ($# == 0 || " $* " == *" $crate "*) ]] || continue
    wanted=$(stamp "$crate" "$out")
    [[ $(cat "$out/stamp" 2>/dev/null) != "$wanted" ]] || continue
    if $check; then
        echo "$out is stale. Run \`tools/wasm.sh $crate\`, and commit the result." >&2
        status=1
    else
        build "$crate" "$out" "$level"
    fi
done 3<<<"$list"
exit $status
