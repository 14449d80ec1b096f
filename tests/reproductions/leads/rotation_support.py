"""Adds the replacement of credential files to store_support."""

from store_support import *

# With --released, the host that is upgraded is of the latest release.
PREDECESSOR_VARIABLE = "WAKEDISK_LATEST_RELEASE_BINARY" if "--released" in sys.argv else "WAKEDISK_BINARY"


def replace_file(path, text):
    with open(f"{path}.new", "w") as file:
        file.write(text)
    os.rename(f"{path}.new", path)


def write_credentials(path, key_id, secret):
    replace_file(path, f"[default]\naws_access_key_id = {key_id}\naws_secret_access_key = {secret}\n")
