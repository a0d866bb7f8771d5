cd ../candidate; n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
V=("X=1 11000 4" "X_NORM=1 11000 4" "X_ONE=1 11000 4" "X=1 11000 2" "X_NORM=1,X_ROWS=1 11000 4" "X_NORM=1 11000 2" "X=1 9500 4" "X_NORM=1 9500 4")
set -- ${V[n]}
env ${1//,/ } python3 -B trial/r.py "${V[n]}" bmMv 50 concert --servers 8 --tls --wobble 20 --seconds 7 --fans $2 --seed 914031 --serve-arg=--threads=$3
