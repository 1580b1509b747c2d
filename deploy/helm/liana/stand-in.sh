# Succeeds if at least $RANK of the $LEADERS are dead, and their replicas have been rebuilt on others. It exits with 2 if none
# of the $FOLLOWERS gives the cluster's status. The chart's stand-ins run it.
for follower in $FOLLOWERS; do
    # The command fails while any leader is away, but it prints the status all the same.
    status=$(liana status --nodes --connect "$follower" 2>/dev/null)
    [ -z "$status" ] || break
done
if [ -z "$status" ]; then
    liana status --connect "$follower" >/dev/null
    exit 2
fi
# A leader that has just come back counts for itself, although the controller takes some seconds to say so.
echo "$status" | awk -v leaders="$LEADERS" -v rank="$RANK" '
    NF == 0 { table = ""; next }
    table == "" { table = $1 " " $2 }
    table == "NODE STATE" && $2 == "healthy" { is_back[$1] = 1 }
    table == "LEADER AWAY" && $NF == "rebuilt" && !is_back[$1] && index(" " leaders " ", " " $1 " ") { rebuilt++ }
    END { exit rebuilt < rank + 0 }'
