#!/usr/bin/env bash
# Usage: tools/boot_guest.sh EMPTY_DIRECTORY [QEMU_ARGUMENT...]
# Boots an emulated machine with Debian's kernel, which has the NBD driver, and runs a root shell on
# standard input and output, as process 1. The guest sees this machine's loopback ports and files. Its
# changes to the files stay in its memory. EVAC_GUEST_KERNEL=VERSION, such as 6.12, selects the
# package linux-image-VERSION-amd64.
set -euo pipefail
root=$(realpath "$1")/root
cd "$(dirname "$0")/.."
readonly version=${EVAC_GUEST_KERNEL:-}
readonly directory=$PWD${version:+/build-guest-$version}/build-guest

mkdir -p "$directory"
exec {lock}<"$directory"
flock "$lock"
if [[ ! -f $directory/vmlinuz ]]; then
  rm -rf "${directory:?}"/*
  package=$(apt-cache depends "linux-image-${version:+$version-}amd64" |
    awk 'NR == 1 || /Depends: linux-image/ {name = $NF} END {print name}')
  (cd "$directory" && apt-get -o APT::Sandbox::User="$(id -un)" download "$package")
  dpkg-deb --extract "$directory"/*.deb "$directory/kernel"
  [[ -d $directory/kernel/lib ]] || ln -s usr/lib "$directory/kernel/lib"
  /sbin/depmod --basedir "$directory/kernel" "${package#linux-image-}"
  cp "$directory"/kernel/boot/vmlinuz-* "$directory/vmlinuz"
fi
exec {lock}<&-

release=$(ls "$directory/kernel/lib/modules")
mkdir -p "$root"/{lower,changes,host,shm}
cp /bin/busybox "$root"
{
  echo '#!/busybox sh'
  /sbin/modprobe --dirname "$directory/kernel" --set-version "$release" \
    --show-depends --all virtio_pci virtio_net virtio_blk 9pnet_virtio 9p overlay crc32c_generic \
    nbd ext4 xfs |
    awk '$1 == "insmod" && !seen[$2]++ {print $2}' | while read -r module; do
    name=$(basename "$module" .xz)
    if [[ $module == *.xz ]]; then /bin/busybox xzcat "$module"; else cat "$module"; fi >"$root/$name"
    echo "/busybox insmod $name"
  done
  cat <<END
/busybox mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /lower
/busybox mount -t tmpfs tmpfs /changes
/busybox mkdir /changes/upper /changes/work
/busybox mount -t overlay -o lowerdir=/lower,upperdir=/changes/upper,workdir=/changes/work overlay /host
/busybox mount -t proc proc /host/proc
/busybox mount -t sysfs sysfs /host/sys
/busybox mount --bind /host/dev/shm /shm
/busybox mount -t devtmpfs devtmpfs /host/dev
/busybox mkdir /host/dev/shm
/busybox mount --bind /shm /host/dev/shm
/busybox mount -t tmpfs tmpfs /host/run
/busybox mkdir -p /host/usr/lib/modules
/busybox ln -s "$directory/kernel/lib/modules/$release" /host/usr/lib/modules
echo 1 >/host/proc/sys/net/ipv4/conf/all/route_localnet
/busybox ip address add 127.0.0.15/24 scope global dev eth0
/busybox ip link set eth0 up
/busybox stty -echo -icanon
echo "guest is ready"
export PS1= PS2= PATH=/usr/sbin:/usr/bin:/sbin:/bin
exec /busybox switch_root /host /bin/bash --norc --noediting
END
} >"$root/init"
chmod +x "$root/init"
(cd "$root" && find . | /bin/busybox cpio -o -H newc) >"$root.cpio"

# Linux 6.12 can panic with `Oops: int3` if one emulated CPU patches code that the other runs.
# On a busy host, the kernel's checks of its timer and of stuck CPUs give false alarms.
exec qemu-system-x86_64 -accel "tcg${version:+,thread=single}" \
  -cpu Westmere -smp 2 -m 1G -display none -serial stdio -no-reboot \
  -nic user,model=virtio-net-pci,net=127.0.0.0/24,host=127.0.0.1,ipv6=off \
  -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
  -kernel "$directory/vmlinuz" -initrd "$root.cpio" \
  -append 'console=ttyS0 loglevel=1 panic=-1 net.ifnames=0 nosoftlockup no_timer_check' \
  "${@:2}"
