#!/usr/bin/env bash
# Usage: tools/boot_guest.sh EMPTY_DIRECTORY
# Boots an emulated machine with Debian's kernel, which has the NBD driver, and runs a root shell on
# standard input and output. The guest sees this machine's files read-only, and its loopback ports.
set -euo pipefail
root=$(realpath "$1")/root
cd "$(dirname "$0")/.."
readonly directory=$PWD/build-guest

if [[ ! -f $directory/vmlinuz ]]; then
  rm -rf "$directory"
  mkdir "$directory"
  package=$(apt-cache depends linux-image-amd64 | awk '/Depends:/ {print $2}')
  (cd "$directory" && apt-get -o APT::Sandbox::User="$(id -un)" download "$package")
  dpkg-deb --extract "$directory"/*.deb "$directory/kernel"
  /sbin/depmod --basedir "$directory/kernel" "${package#linux-image-}"
  cp "$directory"/kernel/boot/vmlinuz-* "$directory/vmlinuz"
fi

mkdir -p "$root/host"
cp /bin/busybox "$root"
{
  echo '#!/busybox sh'
  /sbin/modprobe --dirname "$directory/kernel" --set-version "$(ls "$directory/kernel/lib/modules")" \
    --show-depends --all virtio_pci virtio_net 9pnet_virtio 9p crc32c_generic nbd ext4 xfs |
    awk '$1 == "insmod" && !seen[$2]++ {print $2}' | while read -r module; do
    cp "$module" "$root"
    echo "/busybox insmod ${module##*/}"
  done
  cat <<END
/busybox mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /host
/busybox mount -t proc proc /host/proc
/busybox mount -t sysfs sysfs /host/sys
/busybox mount -t devtmpfs devtmpfs /host/dev
/busybox mount -t tmpfs tmpfs /host/run
echo 1 >/host/proc/sys/net/ipv4/conf/all/route_localnet
/busybox ip address add 127.0.0.15/24 scope global dev eth0
/busybox ip link set eth0 up
/busybox stty -echo -icanon
echo "guest is ready"
PS1= PS2= PATH=/usr/sbin:/usr/bin:/sbin:/bin /busybox chroot /host /bin/bash --norc --noediting
/busybox poweroff -f
END
} >"$root/init"
chmod +x "$root/init"
(cd "$root" && find . | /bin/busybox cpio -o -H newc) >"$root.cpio"

exec qemu-system-x86_64 -cpu Westmere -smp 2 -m 1G -display none -serial stdio -no-reboot \
  -nic user,model=virtio-net-pci,net=127.0.0.0/24,host=127.0.0.1,ipv6=off \
  -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
  -kernel "$directory/vmlinuz" -initrd "$root.cpio" -append 'console=ttyS0 loglevel=1 panic=-1'
