# Draws peak.svg from the figures in BENCHMARKS.md. Run it in this folder: gnuplot peak.gnuplot
# Each row is a panel: its title, its target, three runs of 0af4bc01, and three of 0.3.0.
$runs << END
"Warm write, p99 above the floor, ms"       12    512.0  49.8   25.4   117.7  21.7   114.5
"Cold write, p50 above a warm one, ms"      5     77.6   49.2   45.3   4.5    1.7    6.3
"CPU for a request, µs"                     121   168.3  181.6  168.8  161.6  160.8  153.4
"A host freezes: last object back, s"       4     11.20  8.50   6.20   7.33   4.74   5.32
"A region freezes: last object back, s"     8     14.92  12.47  12.19  15.74  13.17  12.50
"A region freezes: p99 of the others, s"    1     15.02  6.04   4.39   6.80   3.37   1.58
END

set encoding utf8
set terminal svg size 960,540 font "sans-serif,12" background "white"
set output "peak.svg"
set multiplot layout 2,3 title "100,000 requests a second. A dot is a run, and the dashed line is the target. Lower is better."
unset key
set border 3
set xrange [-0.6:1.6]
set xtics nomirror ("0af4bc01" 0, "0.3.0" 1)
set ytics nomirror
set yrange [0:*]
set offsets 0, 0, graph 0.05, 0
set grid ytics linetype 1 linecolor "#dddddd"
array points[3]
figure(column) = real(word($runs[row], column))

do for [row = 1:|$runs|] {
  set title word($runs[row], 1)
  plot points using (($1 - 2) / 6.0):(figure(2 + int($1))) pointtype 7 linecolor "#d55e00", \
       points using (1 + ($1 - 2) / 6.0):(figure(5 + int($1))) pointtype 7 linecolor "#0072b2", \
       figure(2) dashtype 2 linecolor "black"
}
unset multiplot
