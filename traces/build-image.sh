#!/bin/bash
# Builds the ext4 image that the traces are recorded on: Debian 12 with compilers and three projects.
# Usage, as root: traces/build-image.sh IMAGE. Needs mmdebstrap, pip, npm and about 10 GiB of free space.
set -euo pipefail

image=${1:?usage: build-image.sh IMAGE}
root=$(mktemp -d "$image.root.XXXXXX")
trap 'rm -rf --one-file-system "$root"' EXIT
chmod 755 "$root"

packages=(
    build-essential clang cmake default-jdk-headless git golang-go libboost-dev nodejs python3-pip python3-venv
    rustc sqlite3 vim
)
mmdebstrap --variant=important --include="${packages[*]}" bookworm "$root" http://deb.debian.org/debian

# Packages that the dpkg and pip jobs install.
mkdir -p "$root"/srv/{debs,wheels,analysis,web}
(cd "$root/srv/debs" && apt-get download cowsay figlet time)
pip download --quiet --dest "$root/srv/wheels" --python-version 3.11 --only-binary :all: flask requests rich

chroot "$root" python3 -m venv /srv/venv
pip install --quiet --target "$root/srv/venv/lib/python3.11/site-packages" --python-version 3.11 \
    --only-binary :all: --no-compile matplotlib networkx pandas pytest scikit-learn scipy statsmodels sympy
chroot "$root" /srv/venv/bin/python -m compileall -q -j 8 /srv/venv >/dev/null

# A Python repository with a real test suite.
cp -r "$root/srv/venv/lib/python3.11/site-packages/networkx" "$root/srv/analysis"
echo __pycache__ >"$root/srv/analysis/.gitignore"

# A TypeScript and React application.
cd "$root/srv/web"
echo '{"name": "web", "private": true}' >package.json
npm install --silent --no-audit --no-fund --ignore-scripts @types/lodash @types/react@18 @types/react-dom@18 \
    date-fns@3 eslint@9 jest@29 lodash react@18 react-dom@18 ts-loader@9 typescript@5 typescript-eslint@8 \
    webpack@5 webpack-cli@5
mkdir src
for index in $(seq 40); do
    cat >"src/page$index.tsx" <<END
import { format } from "date-fns/format";
import sortBy from "lodash/sortBy";
export const Page$index = ({ dates }: { dates: Date[] }) => (
  <ul>{sortBy(dates).map((date) => <li key={+date}>$index: {format(date, "PP")}</li>)}</ul>
);
END
    echo "export * from './page$index';" >>src/index.tsx
done
echo '{"compilerOptions": {"jsx": "react-jsx", "strict": true, "esModuleInterop": true, "skipLibCheck": true,
"target": "es2020", "module": "esnext", "moduleResolution": "bundler"}, "include": ["src"]}' >tsconfig.json
echo 'module.exports = { mode: "production", entry: "./src/index.tsx", resolve: { extensions: [".tsx", ".js"] },
output: { library: "web" }, module: { rules: [{ test: /\.tsx$/, loader: "ts-loader" }] } };' >webpack.config.js
echo 'module.exports = require("typescript-eslint").configs.recommended;' >eslint.config.js
echo node_modules >.gitignore
cd - >/dev/null

# A C++ program.
mkdir "$root/srv/native"
cat >"$root/srv/native/main.cpp" <<'END'
#include <boost/algorithm/string.hpp>
#include <iostream>
int main() { std::cout << boost::to_upper_copy(std::string("built")); }
END

chroot "$root" bash -eu <<'END'
export HOME=/root
git config --global user.name guest
git config --global user.email guest@example.invalid
git config --global init.defaultBranch main
END
truncate --size 8G "$image"
mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 "$image"

# The kernel's allocator lays the files out, as it does in a guest; `mkfs.ext4 -d` would pack them more tightly.
mount_directory=$(mktemp -d)
mount -o loop "$image" "$mount_directory"
trap 'umount "$mount_directory"; rmdir "$mount_directory"; rm -rf --one-file-system "$root"' EXIT
cp -a "$root/." "$mount_directory"
for project in analysis web native; do
    HOME=/root chroot "$mount_directory" /bin/sh -ec \
        "cd /srv/$project; /usr/bin/git init -q; /usr/bin/git add .; /usr/bin/git commit -qm 'Initial commit'"
done
