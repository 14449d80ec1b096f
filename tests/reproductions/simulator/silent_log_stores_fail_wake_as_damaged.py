"""A wake must not fail with `damaged` because two log stores do not answer."""

from seed_support import check_seeds

check_seeds([80065238], "does not answer")
