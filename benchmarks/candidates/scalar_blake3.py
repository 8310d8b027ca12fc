"""Prints S.java, which times the candidates for BLAKE3's scalar compression. See journal/commitment-format-2.md."""
PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
MIXES = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15), (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
ROTATIONS = ((16, 12), (8, 7))
SCHEDULE = [list(range(16))]
for _ in range(6):
    SCHEDULE.append([SCHEDULE[-1][i] for i in PERMUTATION])


def repeat_text(template, count=16):
    return "".join(template.format(i=i, high=i + 8, source=PERMUTATION[i]) for i in range(count))


def write_round(word, rotate="Integer.rotateRight({},{})", is_interleaved=False):
    steps = [(j, k) for j in range(8) for k in (0, 1)]
    if is_interleaved:
        steps.sort(key=lambda step: (step[0] // 4, step[1]))
    text = ""
    for j, k in steps:
        a, b, c, d = (f"v{i}" for i in MIXES[j])
        first, second = ROTATIONS[k]
        text += f"{a}={a}+{word(2 * j + k)}+{b};{d}={rotate.format(f'{d}^{a}', first)};{c}+={d};{b}={rotate.format(f'{b}^{c}', second)};"
    return text


def write_array_round(word):
    return "".join(f"mix(out,{str(MIXES[j])[1:-1]},{word(2 * j + k)},{str(ROTATIONS[k])[1:-1]});" for j in range(8) for k in (0, 1))


def wrap_locals(body):
    return "int t;" + repeat_text("int v{i}=in[{i}];") + body + repeat_text("out[{i}]=v{i}^v{high};out[{high}]=v{high}^in[{i}];", 8)


def wrap_array(body):
    return "System.arraycopy(in,0,out,0,16);" + body + "for(int i=0;i<8;i++){out[i]^=out[i+8];out[i+8]^=in[i];}"


def write_loop(body):
    return "for(int r=0;r<7;r++){" + body + "}"


LOAD = repeat_text("int m{i}=w[{i}];")
PERMUTE = repeat_text("int t{i}=m{source};") + repeat_text("m{i}=t{i};")
CANDIDATES = {
    "locals": wrap_locals(LOAD + write_loop(write_round(lambda i: f"m{i}") + PERMUTE)),
    "interleaved": wrap_locals(LOAD + write_loop(write_round(lambda i: f"m{i}", is_interleaved=True) + PERMUTE)),
    "unrolled": wrap_locals("".join(write_round(lambda i: f"w[{s[i]}]") for s in SCHEDULE)),
    "unrolledShifts": wrap_locals("".join(write_round(lambda i: f"w[{s[i]}]", "((t={0})>>>{1}|t<<-{1})") for s in SCHEDULE)),
    "packed": wrap_locals(write_loop("long s=PACKED[r];" + write_round(lambda i: f"w[(int)(s>>>{4 * i})&15]"))),
    "table": wrap_locals(write_loop(write_round(lambda i: f"w[TABLE[16*r+{i}]&15]"))),
    "inPlace": wrap_locals(write_loop(write_round(lambda i: f"w[{i}]") + repeat_text("int t{i}=w[{source}];") + repeat_text("w[{i}]=t{i};"))),
    "array": wrap_array(write_loop(write_array_round(lambda i: f"w[TABLE[16*r+{i}]&15]"))),
    "arrayRounds": wrap_array("".join("runRound(out," + ",".join(f"w[{i}]" for i in s) + ");" for s in SCHEDULE)),
}
print("public class S{static final RuntimeException SHORT=new RuntimeException();")
print("static final int[] TABLE={" + str(sum(SCHEDULE, []))[1:-1] + "};")
print("static final long[] PACKED={" + ",".join(hex(sum(x << 4 * i for i, x in enumerate(s))) + "L" for s in SCHEDULE) + "};")
print("static void mix(int[] v,int a,int b,int c,int d,int m,int p,int q){int x=v[a]+m+v[b],y=Integer.rotateRight(v[d]^x,p),z=v[c]+y;v[a]=x;v[d]=y;v[c]=z;v[b]=Integer.rotateRight(v[b]^z,q);}")
print("static void runRound(int[] out" + repeat_text(",int m{i}") + "){if(out.length<16)throw SHORT;" + write_array_round(lambda i: f"m{i}") + "}")
for name, body in CANDIDATES.items():
    print(f"static void {name}(int[] in,int[] w,int[] out){{if(in.length<16||w.length<16||out.length<16)throw SHORT;{body}}}")
print("public static void main(String[] arguments){int[] in=new int[16],w=new int[16],out=new int[16];long[] best=new long[9];java.util.Arrays.fill(best,Long.MAX_VALUE);for(int pass=0;pass<2500;pass++){long start;")
for index, name in enumerate(CANDIDATES):
    print(f"start=System.nanoTime();for(int i=0;i<1000;i++){{{name}(in,w,out);w[0]=out[0];}}best[{index}]=Math.min(best[{index}],System.nanoTime()-start);")
print("}" + "".join(f'System.out.print("{name} "+best[{index}]/1000+"; ");' for index, name in enumerate(CANDIDATES)) + "System.out.println();}}")
