package profile
import ("os";"strconv")
func Knob(n string,d int) int { if v,e:=strconv.Atoi(os.Getenv("K"+n));e==nil{return v}; return d}
var hotShare,leastQuorum=Knob("HOT",4),Knob("Q",2)
