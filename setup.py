"""Declares the native extensions. All other package metadata is in pyproject.toml."""

from glob import glob

from setuptools import Extension, setup


def declare_extension(package: str, name: str, libraries: list[str]) -> Extension:
    return Extension(
        f"coded_kmeans.{package}.{name}",
        sources=sorted(glob(f"src/coded_kmeans/{package}/native/*.c")),
        depends=sorted(glob(f"src/coded_kmeans/{package}/native/*.h")),
        libraries=libraries,
        extra_compile_args=["-std=gnu11", "-O3", "-g0", "-Wall", "-Wextra", "-fvisibility=hidden"],
    )


setup(
    ext_modules=[
        declare_extension("fields", "_kernels", libraries=[]),
        declare_extension("net", "_transport", libraries=["ssl", "crypto"]),
    ]
)
