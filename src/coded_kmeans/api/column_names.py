"""How the name of a table's column is compared with a name in a job or a profile."""

import unicodedata


def fold_column_name(name: str) -> str:
    """Return the same text for spellings that differ only in case, Unicode form or no-break spaces."""
    return unicodedata.normalize("NFC", name.casefold()).replace("\N{NO-BREAK SPACE}", " ")
