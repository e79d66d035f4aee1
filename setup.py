"""Declares the native extension. All other package metadata is in pyproject.toml."""

from glob import glob

from setuptools import Extension, setup

setup(
    ext_modules=[
        Extension(
            "coded_kmeans.fields._kernels",
            sources=sorted(glob("src/coded_kmeans/fields/native/*.c")),
            depends=sorted(glob("src/coded_kmeans/fields/native/*.h")),
            extra_compile_args=["-std=gnu11", "-O3", "-g0", "-Wall", "-Wextra", "-fvisibility=hidden"],
        )
    ]
)
