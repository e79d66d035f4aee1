# Sourced by the install scripts, in the repository's root. They define `is_supported EXECUTABLE`.
tools_directory="$PWD/.tools"

link_executable() {
    is_supported "$1" && ln -sf "$1" ".venv/bin/$program"
}

# Uses private package lists if the system's are missing or stale.
download_package() (
    cd "$tools_directory/apt" && rm -f "$apt_package"_*.deb || exit
    apt-get download -qq "$apt_package" && exit
    set -- -qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache"
    mkdir -p lists/partial cache && apt-get "$@" update && apt-get "$@" download "$apt_package"
)

install_from_apt() {
    command -v apt-get >/dev/null &&
        mkdir -p "$tools_directory/apt" &&
        download_package &&
        dpkg -x "$tools_directory/apt/$apt_package"_*.deb "$tools_directory/$apt_package" &&
        link_executable "$tools_directory/$apt_package/usr/bin/$program"
}

install_from_conda_forge() {
    prefix="$tools_directory/conda-$conda_package"
    command -v micromamba >/dev/null &&
        micromamba create --quiet --yes --prefix "$prefix" --override-channels -c conda-forge "$conda_package" &&
        link_executable "$prefix/bin/$program"
}

# link_program PROGRAM APT_PACKAGE CONDA_PACKAGE REQUIREMENT
# Makes .venv/bin/PROGRAM available without root and without a system service.
# Sources, in order: PATH, the distribution's package, conda-forge.
link_program() {
    program=$1 apt_package=$2 conda_package=$3
    mkdir -p .venv/bin
    is_supported ".venv/bin/$program" ||
        link_executable "$(command -v "$program" || true)" ||
        install_from_apt ||
        install_from_conda_forge ||
        {
            echo "cannot install $program with apt-get or micromamba: put $4 on PATH" >&2
            exit 1
        }
}
