side=$(basename $PWD); n=$(cat /tmp/n.$side 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n.$side
r() { python3 -B ../candidate/trial/r.py "$@"; }
s=$((914020+n)); F=(8000 11000 14000); d=bm; e=bm
[ $side = candidate ] && d=bmv && e=bmMv && { [ $n = 1 ] && e=bmMvp; }
r city b 70 city --servers 16 --wobble 20 --tls --seconds 10 --seed $s
r concert $d 90 concert --servers 8 --tls --wobble 20 --seconds 15 --seed $s
r f${F[n]} $e 50 concert --servers 8 --tls --wobble 20 --seconds 7 --fans ${F[n]} --seed $s
