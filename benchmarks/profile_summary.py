"""Print the parts of the CPU time in a `perf record` file, and its most frequent symbols."""

import argparse
import re
import subprocess
from collections import Counter

PARTS = {
    "idle": r"kernel\S* (pv_native_safe_halt|default_idle|poll_idle|do_idle|cpuidle)",
    "page zeroing and faults": r"kernel\S* .*(post_alloc_hook|clear_page|clear_user|fault|prep_new_page)",
    "socket and file copies": r"kernel\S* .*(_copy_(to|from)_|rep_movs)",
    "other kernel": r"kernel\.kallsyms",
    "field kernels": r"^_kernels",
    "TLS cipher": r"^(_transport|libcrypto)\S* .*(aes|gcm_encrypt|gcm_decrypt|ChaCha|poly1305)",
    "other transport": r"^(_transport|libssl|libcrypto)",
    "seeds and checksums": r"^(_rust|_xxhash)",
    "copies": r"^libc\S* __mem(move|cpy|set)",
    "allocator": r"^libc",
    "interpreter and numpy": r"",
}
"""The first matching pattern of `<object file> <symbol>` names the part."""


def count_samples(path):
    command = ["perf", "report", "-i", path, "--stdio", "--no-children", "-g", "none", "-F", "sample,dso,sym"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    rows = re.findall(r"^ *(\d+) +(\S+) +\[.\] (\S+)", output, re.MULTILINE)
    samples = Counter()
    for count, file_name, symbol in rows:  # Static functions of one object file may have the same name.
        samples[f"{file_name} {symbol}"] += int(count)
    return samples


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file")
    parser.add_argument("--symbols", type=int, default=20)
    arguments, parts = parser.parse_args(), Counter()
    samples = count_samples(arguments.file)
    for name, count in samples.items():
        parts[next(part for part, pattern in PARTS.items() if re.search(pattern, name))] += count
    symbols = [(name.split()[1][:32], count) for name, count in samples.most_common(arguments.symbols)]
    for counts in parts.most_common(), symbols:
        print("; ".join(f"{name} {100 * count / samples.total():.1f}%" for name, count in counts))


if __name__ == "__main__":
    main()
