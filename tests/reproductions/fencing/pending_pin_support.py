"""Creates a snapshot `first` of the disk `base`, and forks of it."""

from pin_support import *

FORKS_PATH = "/v1/disks/base/snapshots/first/forks"
HEAD_PATH = "/wakedisk/test/heads/fork/00000000"


def create_parent(host):
    fill_disk(host, "base")
    send_request(host, "PUT", "/v1/disks/base/snapshots/first")
