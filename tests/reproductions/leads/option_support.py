"""Adds command-line options to minio_support."""

from minio_support import *

ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "script"}
HOST_ARGUMENTS = LOG_STORE_ARGUMENTS if "--log-stores" in sys.argv else []


def get_option(name, default):
    return next((type(default)(text.split("=")[1]) for text in sys.argv if text.startswith(f"--{name}=")), default)


def find_descriptor_key(store):
    (key,) = [key for key in list_objects(store, "wakedisk", "test/logs/") if key.endswith("descriptor")]
    return key
