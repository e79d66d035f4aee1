"""Declares the native extensions. All other package metadata is in pyproject.toml."""

import os
from glob import glob

from setuptools import Extension, setup


def declare_extension(package: str, name: str, **options: list[str]) -> Extension:
    return Extension(
        f"coded_kmeans.{package}.{name}",
        sources=sorted(glob(f"src/coded_kmeans/{package}/native/*.c")),
        depends=sorted(glob(f"src/coded_kmeans/{package}/native/*.h")),
        extra_compile_args=["-std=gnu11", "-O3", "-g0", "-Wall", "-Wextra", "-fvisibility=hidden"],
        **options,
    )


def select_openssl() -> dict[str, list[str]]:
    """Return the options that link the static libraries below STATIC_OPENSSL_PREFIX, or else the host's OpenSSL."""
    if not (prefix := os.environ.get("STATIC_OPENSSL_PREFIX")):
        return {"libraries": ["ssl", "crypto"]}
    return {
        "include_dirs": [f"{prefix}/include"],
        "extra_objects": [f"{prefix}/lib/libssl.a", f"{prefix}/lib/libcrypto.a"],
        # The symbols stay private, so they never bind to those of another OpenSSL in the process.
        "extra_link_args": ["-Wl,--exclude-libs,ALL", "-pthread", "-ldl"],
    }


setup(
    ext_modules=[
        declare_extension("fields", "_kernels"),
        declare_extension("net", "_transport", **select_openssl()),
    ]
)
