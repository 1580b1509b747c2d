#!/usr/bin/env bash
# Restarts a release's nodes in safe waves: roll.sh [FLAGS OF `liana roll`]
#
#   NAMESPACE       the release's; the default is that of your kubectl context
#   RELEASE         the release's name; the default is liana
#   IMAGE           give each pod this image, and keep the pod. Its follower then stays warm, and its leader votes at once.
#                   Without it, or if a pod has that image already, the pod is deleted, and so gets all that `helm upgrade` has changed
#   LIANA_PASSWORD  an admin's, unless the cluster is insecure
#
# `liana roll` must reach every node, so it runs in a follower's pod, and only prints the names. It then runs in a second pod, for the first.
set -euo pipefail

kubectl() { command kubectl ${NAMESPACE:+--namespace "$NAMESPACE"} "$@"; }
# A seat's pod has the seat's name, and any other node is the only pod of its StatefulSet.
pod_of() { if [[ $1 =~ -seat-[0-9]+$ ]]; then echo "$1"; else echo "$1-0"; fi; }

restart() {
    local pod
    pod=$(pod_of "$1")
    if [ -n "${IMAGE:-}" ] && [ "$IMAGE" != "$(kubectl get pod "$pod" --output 'jsonpath={.spec.containers[0].image}')" ]; then
        kubectl set image "pod/$pod" "liana=$IMAGE"
    else
        kubectl delete pod "$pod" --wait=false
    fi
}

# The password goes through standard input, so that it is in no list of processes.
roll_from() {
    printf '%s\n' "${LIANA_PASSWORD:-}" |
        kubectl exec -i "$(pod_of "$1")" -- sh -c 'read -r p; LIANA_PASSWORD=$p exec liana roll "$@"' - "${@:2}"
}
restart_each() { while read -r node; do restart "$node" </dev/null; done; }

selector="app.kubernetes.io/instance=${RELEASE:-liana},app.kubernetes.io/name=liana,app.kubernetes.io/component=follower"
pods=$(kubectl get pods --selector "$selector" --field-selector status.phase=Running --output name)
mapfile -t followers < <(sed 's|^pod/||; s|-0$||' <<<"$pods")
[ "${#followers[@]}" -ge 2 ] || { echo "error: this needs two running followers in the release" >&2 && exit 1; }

if [[ " $* " = *" --dry-run "* ]]; then
    roll_from "${followers[0]}" "$@"
    exit
fi
since=$(kubectl exec "$(pod_of "${followers[0]}")" -- date -u +%FT%TZ)
roll_from "${followers[0]}" --print --since "$since" "$@" --except "${followers[0]}" | restart_each
roll_from "${followers[1]}" --print --since "$since" "$@" | restart_each
