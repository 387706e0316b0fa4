# Waits for a host's JVM to crash or to end, and then sends its will to the other hosts. See Witness.java.
folder=$1 jvm=$2
trap '' HUP INT TERM

# The input ends with the JVM. If that crashes, its OnError command first writes its own process id.
if read -r reporter; then
  task=$(grep -lw "$reporter" /proc/"$jvm"/task/*/children)
  task=${task%/children}
  crashed="${task##*/} $(<"$task/comm")"
fi

# To close with the host's own greeting unread would reset the connection, and might lose the will.
send='exec 3<>"/dev/tcp/$1/$2" && echo "TENURE-WILL $3" >&3 && cat >&3 && cat <&3'
while read -r host port; do
  timeout -s KILL 3 bash -c "$send" witness "$host" "$port" "$crashed" <"$folder/will" &
done <"$folder/heirs"
wait
