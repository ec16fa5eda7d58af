import sys,collections as C,bisect
L=sorted((float(a),b,float(c)) for a,b,c in map(str.split,open(sys.argv[1])))
z=[t for t,k,_ in L if k=="zero"][0]; H=[]; S=[]
for t,k,_ in L:
  if k=="head":
    if not H or t-H[-1]>.2: H.append(t); S.append(0)
    S[-1]=t-H[-1]
print("heads",*(round(h-z,1) for h in H if 0<h-z<15))
E=C.defaultdict(list)
for t,k,v in L:
  if t>=z and t<z+float(sys.argv[2]) and k not in("zero","head"): E[k].append((t,v))
for k,e in sorted(E.items()):
  print(k,len(e),">8:",sum(v>8 for _,v in e),"hd",sum(t+.01-H[bisect.bisect(H,t+.01)-1]<.05 for t,_ in e),"mx",round(max(v for _,v in e)),*(f"{b/10}:{n}" for b,n in C.Counter(int((t-z)*10) for t,_ in e).most_common(4)))
