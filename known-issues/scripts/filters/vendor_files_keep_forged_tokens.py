#!/usr/bin/env python3
"""Each vendor's shipped file must delete the large communities that a neighbor could forge: link tokens and control communities.

It checks only that the text has a statement that deletes communities; no vendor's router runs. The generated policies
that the files name delete none. --control checks the files of FRR and OpenBGPD.
"""
import re
import sys
from pathlib import Path

VENDOR_PATTERNS = {"eos.conf": r"set large-community .*\bdelete\b", "iosxr.conf": r"delete large-community\b",
                   "junos.conf": r"\bcommunity delete\b", "sros.conf": r"\bcommunity\s*\{[^}]*\bremove\b"}
CONTROL_PATTERNS = {"frr.conf": r"set large-comm-list HOPPROOF-FORGED delete", "openbgpd.conf": r"\blarge-community delete\b"}


def read_statements(name):
    return re.sub(r"(?ms)/\*.*?\*/|^\s*[!#][^\n]*", "", Path("routers/filtering", name).read_text())


patterns = CONTROL_PATTERNS if "--control" in sys.argv else VENDOR_PATTERNS
names = [name for name, pattern in patterns.items() if not re.search(pattern, read_statements(name))]
print(f"files that delete no community: {names}")
sys.exit(int(bool(names)))
